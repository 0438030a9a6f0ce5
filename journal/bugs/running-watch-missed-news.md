# A running `watch` missed a jump, or saw one in a copy

Found by: a test of an earlier fix.

**How it showed.** On a slow link, every round with a jump ran out of time. A later file with only clipped queries was never mentioned. A packed copy of a capture doubled its queries.

**Cause.** The earlier fix gave each use five seconds, fetching the inventory too. Notes were printed only with another change. Only the importer compared files.

**Fix.** Only reading the record is bounded by default. Each new note is printed. Copies are passed over, with a note.

**Test.** `TestACopyOfACaptureMakesNoJump`. The other two were shown only on real processes.

**Cost.** None.
