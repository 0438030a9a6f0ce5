# `backup` failed when the command that it had joined ended

Found by: the review of d138f83.

**How it showed.** Exit 4 in 3 of 20 tries.

**Cause.** Unlike other calls, a backup was asked of one replica once.

**Fix.** The client begins anew with the next replica, up to ten times. An embedded command takes the nodes over meanwhile.

**Test.** `TestABackupThatBreaksOffIsTakenAnewFromAnotherReplica`. With real processes, 40 of 40 tries then succeeded.

**Cost.** A backup that no replica can give fails three seconds later.
