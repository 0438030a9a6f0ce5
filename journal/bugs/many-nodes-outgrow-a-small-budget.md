# The nodes of `up` outgrew a budget of under 96 MiB for each

Found by: the developer, while dividing the budget of `up`.

**How it showed.** With 1,536 MiB and 32 workers, the nodes' budgets added up to 3.7 GiB. On two cores, where they take
turns, they held 1,717 MiB during `halvard`.

**Cause.** No node got less than 96 MiB. In a crowd, a worker kept all that it had used when its turn ended.

**Fix.** Only the workers together need as much as a node, since they can borrow. If there is not 96 MiB for each node,
they get as little as 48, and below that `up` refuses before it makes a folder. A crowd has no more turns than fit, and
a worker drops what exceeds its resting budget before it hands its turn on. The same run now takes 521 MiB.

One node of each kind may still take more than a budget of under 304 MiB, but only if the machine can spare it. There
is no smaller cluster to ask for, and in d138f83 `GOMEMLIMIT` was the way to give each of those nodes a small budget.

**Test.** `TestManyNodesKeepToASmallBudget`, `TestTheNodesTogetherKeepToTheBudget`,
`TestAWorkerOfACrowdDropsWhatItHoldsBeforeTheNextHasItsTurn`, `TestUpRefusesMoreNodesThanFitAndLeavesNoFolder`.

**Cost.** The default nodes need a budget of 448 MiB. A crowd with little memory prepares its runs again: `halvard` on 32
workers and two cores took 66 s of processor time with 1,536 MiB and 56 s with 6 GiB, against 44 and 46 s (one run each,
on a busy machine).
