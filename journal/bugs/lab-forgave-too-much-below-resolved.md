# The lab forgave any manner of failure below a systemd-resolved

Found by: a tester (review of changed tests).

**How it showed.** A real resolver that answered without validation, where the model had it bogus, counted as lucky.
So did one that was bogus 80 days before any revocation. No test held this allowance, or the one for a slow recovery at
the plan's start.

**Cause.** The reason for the allowance is a revocation that the cache withholds, but it asked only for such a cache.

**Fix.** It applies only where the model stops validating after a revocation, and the real program stays bogus.

**Test.** `TestOnlyAMissedRevocationIsLuckBelowAnErraticCache`, `TestARecoveryAtTheStartIsSlowOnlyIfBothWereFailing`.
Both use made-up histories.

**Cost.** The runs with real resolvers were not repeated, so some that counted as lucky may now be disagreements.
Agreement and missed failures do not depend on it.
