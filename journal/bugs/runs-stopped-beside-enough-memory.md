# Runs stopped although the cluster had the memory

**Found by** tests on real processes (`crews/small-workers-stop-round`, `noted/seventh-restart-stops-play`, `noted/new-coordinator-stops-play`).

**How it showed.** A run stopped for memory beside an idle worker of 2 GiB, at that worker's seventh restart, and when it restarted together with the coordinator. It stayed stopped.

**Cause.** Counts of failures and returns decided, and not the workers' budgets.

**Fix.** Shards that do not fit go to larger workers, the largest conducts a play that did not fit, and a larger coordinator takes over from a small one. A halt names the budgets that were too small, and the run [resumes when there is more](../fitting-somewhere.md).

**Tests.** `TestARoundFailsForMemoryOnlyIfItFitsNoMember`, `TestARunFindsTheOnlyWorkerThatItFits`, `TestARunThatFitsNoWorkerStopsUntilALargerOneJoins`, `TestARunThatAwaitsMemoryGoesOnOnceThereIsMore`, `TestALargerCoordinatorTakesOverARunThatHasOutgrownItsLeader`, `TestAClaimResumesARunAndItsSeedsOnlyIfTheyAwaitMemory`.

**Cost.** A hopeless run is tried again each time that the cluster grows, until it is cancelled or deleted.
