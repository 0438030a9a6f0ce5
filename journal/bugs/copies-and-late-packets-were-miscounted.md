# Copies and late packets were miscounted

Found by: a tester of the fix for captures, with a real bridge.

**How it showed.** Copied fragments were called incomplete. A SYN after its data split a query. Shuffled copies and overlapping files counted twice, while two tiny files with a repeated query were refused.

**Cause.** Fragments were not checked for copies, and two datagrams could evict each other from the table of recent ones. A SYN had to lie just before the first segment read. Files were compared only as wholes, and only to the second.

**Fix.** Fragments pass the same check as datagrams, whose table has rows of 16. A SYN belongs to a stream that began without one shortly after it. Files are compared second by second, with their ports and microseconds. Clipped TCP still counts as packets, since the number of queries in the lost bytes cannot be known.

**Test.** `TestAQueryCountsOnceHoweverItIsSplitRepeatedAndShuffled`, `TestCopiesAreFoundFarApart`, `TestOnlyFilesThatShareQueriesAreRefused`.

**Cost.** One more hash for each query, and some bytes for each captured second. Overlapping files are refused, not joined.
