# A worker kept its link to a revoked coordinator

Found by: reading the journal, and a test on real processes.

**How it showed.** The link lasted 25 seconds after `cluster revoke` had returned.

**Cause.** A worker read the list every 30 seconds.

**Fix.** It also waits at one replica for the list's length to change. Asking a quorum each second would have cost thousands of reads a second with 1,000 workers.

**Test.** `TestAWorkerLeavesACoordinatorThatIsRevokedDuringTheirLink`.

**Cost.** Each worker keeps one connection to a replica. One that reaches no replica still takes up to 30 seconds.
