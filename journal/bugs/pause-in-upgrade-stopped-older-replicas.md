# A pause during an upgrade stopped the older replicas for good

Found by: the review of d138f83.

**How it showed.** Three older replicas of five were paused for four seconds. On waking they met a command of the newer format, and panicked at each start.

**Cause.** Three seconds of silence counted as an upgrade, and a leader appended whatever a follower forwarded.

**Fix.** Only a newer majority gives up on an older replica, after 20 seconds. The leader applies the rule to forwarded commands, and each replica to those that it sends again. An older replica that returns later is sent nothing that it cannot read. Waiting for ever would have been simpler, but one dead replica would then stop all writes.

A tester of the fix found that such a replica answered `/healthz` with 200, since it still got heartbeats. It now gets none, and reports that it has no leader. So it no longer helps to confirm reads either.

**Test.** `internal/journal/replica/upgrade_test.go`. Clusters of three and of five, of 76e6ec1 and of d138f83, were also upgraded node by node under writes, with pauses after each node. No node ended, and every replica had every acknowledged run.

**Cost.** If the last older replicas fall silent, writes wait for 20 seconds, not three. One that returns after that serves nothing until it is upgraded.
