# Founders with read-only folders began again

Found by: a review of the packaged units, and a test on real processes.

**How it showed.** Three replicas could not write to their own folders, and all started with empty data folders. They began a second history, in which a revoked operator could write, and `backup --force` replaced a good backup with it.

**Cause.** Only the file `founded` tells such a start from the first, and they could not leave it.

**Fix.** A replica without the mark tries a write beside it. If that fails, it acts as if the mark were there, unless it is given `--found`. The flag never overrides a mark.

**Wrong guess.** We had held that no fix was possible, since both starts see the same files. That is so only if they also get the same command. A founding command for every cluster was rejected, since it breaks each documented first start. This flag changes only the first start from read-only folders.

**Tests.** `TestFoundersThatCanLeaveNoMarkBeginOnlyIfTold` and `TestALoneReplicaBeginsOnce`. The simulation and the models need no change: the rule only sets the input that they already have for the mark.

**Cost.** A `--found` that stays in a unit brings the bug back. So does making the folders writable between the loss and the next start.
