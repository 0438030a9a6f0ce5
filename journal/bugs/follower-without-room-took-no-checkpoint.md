# A follower without room took no checkpoint, however small

**Found by** a tester of [the fix for full disks](full-disk-stopped-the-journal.md), on real processes. That fix had brought it in.

**How it showed.** A follower with 600 KiB left missed one tiny rehearsal, and a deletion followed. Once the other follower stopped, reads, backups and deletions exited 4.

**Cause.** A replica without room saves an entry if the majority needs it, but refused every page of a checkpoint. The deletion had taken away the log that it could have caught up from.

**Fix.** One function says whether the others suffice, for entries and for pages. If they do not, a page may borrow half the reserve.

**Test.** `TestAFollowerWithoutRoomTakesASmallCheckpointOnceItIsNeeded`.

**Cost.** Such a replica can use up its reserve.
