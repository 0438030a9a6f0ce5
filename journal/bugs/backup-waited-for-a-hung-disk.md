# A backup waited for a hung disk

**Found by:** a tester who held the syncs of the operator's nearest replica.

**How it showed.** `backup` waited for as long as that disk, although two replicas were healthy.

**Cause.** A backup waits until its replica's disk is idle. That wait had no bound, and the replica answered pings.

**Fix.** After the 5 s in which a disk counts as stuck, a replica with peers answers that it is unavailable, and the client turns to the next.

**Test.** `TestAReplicaThatIsStuckInACheckpointLeavesTheBackupToOthers`, seen to fail before.

**Cost.** If every replica is busy with one write for over 5 s at each of ten tries, the backup exits 4.
