# Adding a small worker stopped a play

Found by: tests of computing under faults.

**How it showed.** A run finished on a worker of 2 GiB, but not once one of 64 MiB had joined.

**Cause.** The range that it had failed was offered to whoever held least, which was that same worker. Three failures ended the play.

**Fix.** A worker declines the seats of a play that has failed on it, while others have any. Failures count for each worker. A tester found that a small worker with many threads then had the play cast anew for ever. A play that has failed on some worker no longer grows.

**Test.** `TestAWorkerThatIsTooSmallLeavesItsSeatsToTheOthers`.

**Cost.** None.
