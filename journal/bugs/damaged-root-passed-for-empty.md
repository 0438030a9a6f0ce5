# A running replica whose root page was damaged took its file for empty

Found by: the developer, while widening the fault test to bits that flip in a running replica.

**How it showed.** `amend` exited with "the journal holds nothing with the hash", for a blob that its run names. The
replica that said so went on. One schedule of `TestBitsFlipInARunningReplica` showed it, and the cause was then found in
the source.

**Cause.** All records are in one bucket, which the first write makes. If a flipped bit hid that bucket, reads found no
record and no damage. The next write made a new bucket, with a new sum that every later check agreed with.

**Fix.** A file knows which keys it should hold. Unless there are none, a missing bucket is damage.

**Test.** `TestAnOpenFileThatHasLostAllItsRecordsDoesNotPassForNew`.

**Cost.** None.
