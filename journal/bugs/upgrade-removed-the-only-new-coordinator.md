# The only upgraded coordinator could be removed

Found by: a black-box test of the operator's tools.

**How it showed.** Midway through an upgrade, `cluster remove` took it, and no run finished.

**Cause.** A coordinator of the earlier release counted as one that could carry on.

**Fix.** Only one of this release counts.

**Test.** `TestACoordinatorOfAnotherReleaseReplacesNone`.

**Cost.** None.
