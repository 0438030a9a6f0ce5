# The test of a successor's work counted a range of the lost leader

Found by: the developer, running the coordinator's tests several times at once on few cores. It is a fault of the test.

**How it showed.** `TestASuccessorDoesNotCountOrSolveAgain` now and then counted 6 shards, not 4.

**Cause.** It started a worker in the instant in which it stopped the leader. The log showed that the relay had not yet
seen its link close, and gave the worker two shards of verdicts for the old leader. Nothing was counted or solved again.

**Fix.** The test lets the relay notice first. It still demands exactly 4.

**Test.** Six loops of it on four cores each failed within a minute before. None does now in 200 s.

**Cost.** None.
