# A restart beside a full disk stops the journal

**Not fixed, and no fix has been tried.** 42831560 has it too.

**Found by** a tester of [the fix for full disks](full-disk-stopped-the-journal.md), on real processes.

**How it shows.** An upload overfills one of three volumes, and the other two save it. One of those is restarted, and stays "catching up". Reads, backups and deletions exit 4 until the small volume grows.

**Cause.** A bare majority's room admits a write, so the third replica falls behind by more than it can save. A restarted replica counts only after the others have saved a marker, which the full one cannot do.

**Test.** `TestARestartBesideAFullDiskStopsNoRead`, which is marked as expected to fail.
