# No leader was elected while a learner had the longest log

Found by: the simulation, in a fresh schedule of `TestChangingMembers`.

**How it showed.** A leader appended a learner's promotion and further entries, of which the last reached only that learner. Before the promotion was committed, every voter restarted, and the leader with an old disk. The journal then never got a leader.

**Cause.** The voter with the longest log held the promotion, so by point 8 of the start-up rule it needed the learner's vote. The learner refused, since its own log was longer, but could not stand itself.

**Fix.** A learner whose log holds its promotion may stand. Until that is applied, only all replicas elect it or commit for it. The spin model then found a second deadlock, in which the learner's longer log lacked the promotion. Only such a learner's vote ignores its log, since no commit has counted on it.

**Test.** `TestALearnerWithTheLongestLogStands` and `TestALearnerWithoutItsPromotionHoldsUpNoElection` stage them, and `members.pml` checks that somebody can always be elected. `TestALearnerWithTheLongestLogHoldsUpNoElection` keeps both seeds that have shown it. Seed 870257 was once replaced by 496, because a change to the replicas had shifted its schedule, although the bug remained. 496 has since shifted too, so the two pass, but only the staged tests fail without the fix.
