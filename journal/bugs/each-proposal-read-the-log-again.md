# Each waiting proposal read the log again

**Found by** CI, before any release had it: the replica's tests had not ended after 15 minutes under the race detector. They used to take five.

**Cause.** Since b5db4baf a replica sends a new leader its proposals as soon as its log shows that the leader lacks them. It read and decoded all unapplied entries for each proposal, at every turn of Raft's loop. That is quadratic in a backlog, just after an election.

**Fix.** It reads them at most once in a turn.

**Test.** `TestANewLeaderIsSentWhatItLacks` counts the readings: 20 in a turn before, and one now. It also fails if a logged proposal is sent again, or if another replica's serial is taken for its own. Somebody else traced the change through a checkpoint's installation, a log that is being replaced and attempts in three terms, and found nothing: the log does not change within a turn.
