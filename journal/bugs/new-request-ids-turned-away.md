# New random request ids were turned away in a busy journal

Found by: the review of d138f83.

**How it showed.** After a million writes with random ids, one new id in 50 would get status 500.

**Cause.** Forgotten ids went into a Bloom filter of a fixed size.

**Fix.** From format 4 each leaves a fingerprint of 80 bits in the records, which are read from disk. The filter that format 3 filled is still consulted, and no longer grows.

One gap cannot be closed. A write without `since` that is held up before it reaches a replica, and repeated under another id, is byte for byte what a new request would be. The journal could refuse it only by refusing new requests too. The same id, or `since`, avoids that.

**Test.** `TestNewRandomIDsAreTakenHoweverManyWereForgotten` forgets 700,000.

**Cost.** Eight bytes for each such write, for good, and one more read of a record.
