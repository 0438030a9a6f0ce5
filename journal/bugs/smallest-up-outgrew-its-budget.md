# The smallest `up` outgrew its budget

Found by: an earlier review (S26).

**How it showed.** With 48 MiB, each of its three nodes was given the whole budget.

**Cause.** One node of each kind could take more if the machine had it.

**Fix.** That exception is deleted. A node that is added to a running `up` still comes on top: see the known issues.

**Test.** `TestEvenOneNodeOfEachKindKeepsToTheBudget`.

**Cost.** `up` needs a budget of 160 MiB.
