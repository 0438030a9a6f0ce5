# The nodes of `up` can outgrow a budget of under 96 MiB for each

Found by: the developer, while dividing the budget of `up`.

**How it showed.** With 1,536 MiB and 32 workers, the nodes' budgets add up to 3.7 GiB.

**Cause.** No node gets less than 96 MiB, on which a replica only just serves the records of 2 million resolvers. In a
crowd that takes turns, an idle worker may also keep more than is set aside for it.

**Fix.** Open. Dividing the budget, and lending among workers, covers the budgets that have 96 MiB for each node.
Refusing the others would also refuse small clusters that do their work well within such a budget. Letting only some
workers compute needs the idle ones to drop what they hold, which was not built.

**Test.** `TestManyNodesKeepToASmallBudget` shows it.

**Cost.** None.
