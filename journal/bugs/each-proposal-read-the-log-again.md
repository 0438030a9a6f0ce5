# Each waiting proposal read the log again

**Found by** CI, before any release had it: the replica's tests had not ended after 15 minutes under the race detector. They used to take five.

**Cause.** Since b5db4baf a replica sends a new leader its proposals as soon as its log shows that the leader lacks them. It read and decoded all unapplied entries for each proposal, at every turn of Raft's loop. That is quadratic in a backlog, just after an election.

**Fix.** It reads them at most once in a turn.

**Test.** None asserts the time. `TestWholeReplicasAgree` has backlogs of over a thousand entries, and two planted bugs cover the rule.
