# A deletion during a backup looked like a lost inventory

Found by: a tester (operating a cluster). It came with the check of blobs, and was never released.

**How it showed.** 20 of 74 backups of a sound lone journal exited 3 while runs were being deleted.

**Cause.** The check read what the runs need, and then what is there. A deletion could come in between.

**Fix.** A blob that is dropped while the check runs does not count as missing.

**Test.** `TestADeletionDuringABackupDoesNotLookLikeALoss`.

**Cost.** None.
