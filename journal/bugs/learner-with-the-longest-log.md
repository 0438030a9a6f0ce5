# No leader was elected while a learner had the longest log

Found by: the simulation, in a fresh schedule of `TestChangingMembers`.

**How it showed.** A leader appended a learner's promotion and further entries, of which the last reached only that learner. Before the promotion was committed, every voter restarted, and the leader with an old disk. The journal then never got a leader.

**Cause.** The voter with the longest log held the promotion, so by point 8 of the start-up rule it needed the learner's vote. The learner refused, since its own log was longer, but could not stand itself.

**Fix.** A learner whose log holds its promotion may stand. Until that is applied, only all replicas elect it or commit for it. Letting its vote ignore its log would lose steps.

**Test.** `TestALearnerWithTheLongestLogStands` stages it, and `members.pml` checks that somebody can always be elected. `TestALearnerWithTheLongestLogHoldsUpNoElection` keeps both seeds that have shown it. Seed 870257 was once replaced by 496, because a change to the replicas had shifted its schedule, although the bug remained. 496 has since shifted too, so the two pass, but only the staged test fails without the fix.
