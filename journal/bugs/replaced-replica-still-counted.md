# A replica and its replacement both counted

Found by: tests on real processes.

**How it showed.** With one on each side of a partition, both sides saved a run of one name.

**Cause.** A peer believed whichever boot had spoken last.

**Fix.** A marker names its replica, and only the process with the last one counts (points 15 and 16).

**Test.** `TestAReplicaAndItsReplacementNeverBothCount`, `TestSlips`, and the model `twins.pml`.

**Cost.** A few bytes in each message, and one more record in a checkpoint.
