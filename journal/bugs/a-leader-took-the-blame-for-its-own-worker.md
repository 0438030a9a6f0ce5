# A leader took the blame for its own worker

**Found by** a test by hand: `up` with 100 MiB, which runs its three nodes in one process, and a worker of 1 GiB beside it.

**How it showed.** A run that needs 170 MiB on a worker stopped beside the idle large one, and asked for a larger coordinator. It stayed stopped when that worker joined later. A coordinator of 100 MiB in a process of its own finished the run.

**Cause.** A guard cannot tell whose memory it finds, so it gives up the leader together with the worker. The leader then counted the failure as its own alone, and gave the next try to the same worker.

**Fix.** A coordinator that shares its process with a worker names both budgets in its halt, so more of either resumes the run. Its last try goes to larger workers if there are any, whatever its own worker still says that it holds. Having the guard give the worker up first was not built: it would miss what a troupe holds between its cues.

**Test.** `TestARunThatOutgrowsTheLeadersOwnWorkerGoesOnWhenALargerOneJoins`, for rounds and for plays.

**Cost.** If the memory was the leader's after all, a larger worker causes one needless resumption.
