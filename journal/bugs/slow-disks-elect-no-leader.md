# No leader lasts while most disks are very slow

Found by: a test that delays the syncs of real replicas. It also shows in d9cac0c3. **Still open.**

**How it shows.** Each sync of both followers takes a second. Commands exit 4 for as long as that goes on, and health says only "knows of no leader". With 0.6 seconds the cluster works.

**Cause.** A commit syncs twice on the loop that also answers heartbeats. A leader steps down after 1.5 seconds without a majority, and each new one makes its followers write again.

**What was tried.** With three times `quorumCheckTicks`, the test's leader stays. That only moves the limit, and a leader that can send but not hear would hold up an election for longer, so it was not kept. Raft fixes this wait when it starts, so it cannot simply grow as a candidate's does. A real fix answers heartbeats during a write.

**Test.** `TestALeaderOutlastsItsFollowersSlowDisks` is expected to fail.
