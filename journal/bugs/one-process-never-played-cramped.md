# In one process, a play that outgrew the budget was never tried with less

Found by: a sweep of `halvard` under `GOMEMLIMIT=1500MiB`, while measuring what a whole run needs. It was never released.

**How it showed.** Without a cluster, the run stopped after 25 s with "it needs more memory than the budget". 2c2f673d finishes it.

**Cause.** When plays moved to crews, so did the second try without the memory that only makes a play quicker. But in one process the leader shares the guard and the job with its worker. It was given up together with the troupe, before the crew could try again. The test for this had gone with the old code.

**Fix.** A leader that runs out of memory itself rehearses once more, cramped.

**Test.** `TestALeaderThatRunsOutOfMemoryPlaysAgainWithLess`. On the real program, `halvard` at 6% of its size stopped under 130 and 160 MiB, and now finishes.
