# An upload flooded slow links between replicas, and other writes got a false "no quorum"

Found by: a tester (core).

**How it showed.** With 2 Mbit/s into each replica, `rehearse` of an inventory that packs to 3.9 MB exited 4 at every try, and so did a colleague's small rehearsal. At 8 Mbit/s it failed in one try of two.

**Cause.** A replica proposed up to 64 chunks of each batch at once. The log is one queue, so they and every write behind them waited longer than a proposal's 3 s. A follower also forwarded each again every 0.3 s. The client then sent the batch to the next replica, and the queue grew faster than it drained.

**Fix.** A replica admits blobs through a window of bytes, which grows with each blob that passes. It shrinks with each that fails, or that took over 400 ms while a link held up one of the replica's posts. A forward that is still queued or being posted is not queued again. Both only delay or drop what may be delayed or dropped anyway: the Core and its time limits are unchanged. Writes of up to 64 KiB of blobs, and lone replicas, skip the window. With the kernel's rate limit, ten of ten tries passed at 2 to 8 Mbit/s, the upload in 10 to 41 s and the colleague's write in 1 to 6 s.

**Tests.** `TestManyBlobsDoNotFloodANarrowLink`, `TestOnlyASlowLinkKeepsTheWindowSmall` and `TestAForwardIsNotRepeatedUntilItsPostHasEnded`.

**What failed.** Not repeating forwards was not enough alone (three of four tries failed at 4 and 8 Mbit/s). Comparing a blob's time with that of one that was alone let the replicas raise each other's limit (five of six failed). A fixed 400 ms passed, but would have held a slow disk to 64 KiB for each write. Skipping blobs that are already held was not tried, since proposing them renews their protection from `delete`.

**What the fix broke.** A tester (slow links) raised the delay between running replicas to 120 ms, and no large upload passed. The least round trip was that of the process's life, so every post seemed held up. It is now the least of the last three to six seconds, heartbeats included. `TestALongerWayIsSoonNoLongerTakenForASlowLink` shows it.

**A false lead.** With 120 ms each way and 30 or 100 Mbit/s, uploads failed in every release. Counting late probes as signs of work did not help, and was undone. The test's link was at fault: its rate limit dropped loopback's large packets. With an MTU of 1,500, 16 MB were saved in 23 and 41 s. At 8 Mbit/s that was still under way after 100 s.

**Cost.** After ten idle seconds an upload takes about seven more round trips to reach full speed. For a million rows on loopback that was lost in the noise of a busy machine. On slow links a probe can still be late, so a batch may go through all three replicas.
