# No leader is elected while a learner has the longest log

Found by: the simulation, in a fresh schedule of `TestChangingMembers`. **Still open.**

**How it shows.** A leader appends a learner's promotion and further entries, of which the last reaches only that learner. Before the promotion is committed, every voter restarts, and the leader with an old disk. The journal then never gets a leader. No saved step is lost, and nothing forks.

**Cause.** The voter with the longest log holds the promotion, so by point 8 of the start-up rule it needs the learner's vote. The learner refuses, since its own log is longer, but cannot stand itself. The other voters' logs are shorter than both.

**Why it is not fixed.** Either the learner must stand, or its vote must ignore its log. Both change the rule's safety, and need the spin model first, which checks no progress.

**Test.** `TestALearnerWithTheLongestLogHoldsUpNoElection` replays that schedule, and is expected to fail.
