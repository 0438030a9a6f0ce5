# Transfers never ended

Found by: tests on real processes.

**How it showed.** A replacement did not catch up under 400 writes a second, or with a record over 64 MiB, and took eight times too long on a slow link. A slow backup broke off under writes.

**Cause.** A checkpoint waited for only 4,096 entries. The route had a lower limit than its handler. Every repeat of a leader's entries was queued.

**Fix.** A checkpoint waits for as long as the replica gets on and the log fits in memory. A backup is copied before it is sent. There is one limit, that of the disk. Entries that are on their way are not queued again.

**Test.** `TestADownloadEndsUnderSteadyWrites`, `TestASlowBackupIsOfOneMoment`, `TestAReplicaReadsAPostOfAnySizeThatAPeerSends`, `TestEntriesAreNotQueuedAgainWhileTheyAreOnTheirWay`.

**Cost.** During a transfer the leader's log may take a quarter of its budget. Writes beyond that still make the transfer begin again. A backup's first byte comes later.
