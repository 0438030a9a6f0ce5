# No leader lasted while most disks were very slow

Found by: a test that delays the syncs of real replicas. It also shows in d9cac0c3 and 2c2f673d.

**How it showed.** Each sync of both followers took a second. Commands exited 4 for as long as that went on, and health said only "knows of no leader". With 0.6 seconds the cluster worked.

**Cause.** A commit synced twice on the loop that also answers heartbeats. A leader steps down after 1.5 seconds without a majority, and each new one made its followers write again.

**What was tried.** With three times `quorumCheckTicks`, the test's leader stayed. That only moves the limit, and a leader that can send but not hear would hold up an election for longer, so it was not kept.

**Fix.** Every write runs beside the loop, and waits grow with the majority's write time. [The decision](../distant-replicas.md) has the rules and the mistakes on the way.

**Tests.** `TestALeaderOutlastsItsFollowersSlowDisks`, `TestSlowDisksElectALeader` and `TestALeaderWhoseDiskHangsMakesWay`. The first used to stand in for a slow write by halting the whole follower, which is just what the fix ends. It now delays the writes themselves by the same 0.6 and 2 s, for twice as many steps, and also demands the same term on every replica.
