# A query counted twice, or not at all

Found by: tests with public captures and specifications.

**How it showed.** A bridge under `tcpdump -i any` doubled a site's users. A repeated TCP segment counted again. Segments out of order gave `tcp=false`, and a fragmented query was lost.

**Cause.** Each packet was taken by itself, and a stream was remembered only while a query was unfinished.

**Fix.** gopacket's assemblers put TCP and fragments together. An equal datagram within a millisecond is a copy. The TCP assembler miscounts where sequence numbers wrap and does not know reused ports, so it gets renumbered segments and a name for each connection. Two older tests sent the very same bytes for distinct queries, and their packets now differ as real ones do.

**Test.** `TestAQueryCountsOnceHoweverItIsSplitRepeatedAndShuffled`, `TestALoneFragmentIsCounted`.

**Cost.** Up to about 10 MB more for each file that is being read.
