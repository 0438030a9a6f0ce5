# A full journal refused the deletion that would make room

Found by: a test with the journal on a small volume of its own.

**How it showed.** `delete` exited 4 with "free some space". Only enlarging the volume helped.

**Cause.** Every entry was asked for the same reserve. Pages that bbolt had freed did not count as room, and giving them back takes a second copy of the file.

**Fix.** A deletion may use the reserve, and the file's free pages count. Pages are freed only by a checkpoint, which needs room for what the log holds, so a checkpoint is taken early while it still fits. Free blocks are now also counted in `Frsize` on Linux: `Bsize` can be far larger under FUSE.

**Tests.** `TestADeletionMakesRoomInAFullJournal`, which needs the right to mount, and `TestFreeBlocksAreCountedInFragments`.

**Cost.** One `statfs` for each batch of entries. Free pages may be too scattered for a large record, or be of no use where the file system copies on write. Such a write fails whole, as on any full disk.
