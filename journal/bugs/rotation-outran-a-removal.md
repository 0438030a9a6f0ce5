# A rotation gave a removed node a new key

Found by: a review, and then a test on real processes.

**How it showed.** `cluster remove` saved the revocation, could not write to the cluster's folder, and gave exit code 2. `cluster rotate` then issued the removed coordinator a key that the replicas accepted.

**Cause.** Of the three commands that revoke, only `remove` did not note first that it was about to.

**Fix.** It does, so a rotation is refused until the removal has been repeated. Any failure after the removal is saved gives exit code 4.

**Test.** `TestNoRotationBeginsBeforeTheFolderHasHeardOfARemoval`.

**Cost.** None.
