# An upgrade held old runs to new limits

Found by: testers of the upgrade from 2ef3e40e.

**How it showed.** `amend --new-model` refused a real rollover for too many events, even with a corrected population. Branches of an old real rollover stopped at the play's budget, and were a false `no-go`.

**Cause.** Every amendment bound the saved population under today's limits, in order to compare the two. Runs of model 4 do not say that they have no budget, since no run had one.

**Fix.** `BindSaved` reads a population of another model without those limits. An old branch takes `NoBudget` from the real rollover that it descends from.

**Tests.** `TestANewerLimitLocksNoStoredRecord`, `TestAnOldBranchHasABudgetOnlyIfItsRootHas`.

**Cost.** An old branch whose parent has been deleted gets no budget either, since its descent is lost. `TestAnOldBranchOfUnknownDescentHasNoBudget` shows that.
