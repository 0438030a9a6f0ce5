# Twenty tiers of caches hung a play

Found by: tests of computing under faults.

**How it showed.** `rehearse` grew without bound once the play had ended at its budget.

**Cause.** Every path through a resolver's caches was walked, and there were 4^19.

**Fix.** Each cache is visited once.

**Test.** `TestEachCacheAboveAResolverIsFollowedOnce`.

**Cost.** None.

The count of denials, which came later, made the same mistake. It showed as `TestARevisionGivesWhatACensusWould` running for many minutes.
