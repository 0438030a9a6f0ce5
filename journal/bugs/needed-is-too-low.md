# `needed` was far too low after an outage, for fragments, and under the sample

Found by: the review of d138f83.

**How it showed.** It was 53 for 15,093 when a site returned to clients that lose fragments, 0 for 95,089 over TCP beside a frozen site, and 7 for 10 in a small clump. A burst of 120 large resolvers hid under a sample of one in 32.

**Cause.** `tellLastTries` told only of fetches whose first snag was an outage. The size of a reply went by the home site. The room for unseen resolvers was that for three in the sample, where a sample can miss more, and a few who are enough for a surge may not stand out.

**Fix.** Every fetch that is under way is told. While the sites' sets differ, TCP has room for all fetches if any site's reply is too large. A sampled site has room for 20 more of its sample, even over a transport that the sample never uses, and every site for 20 more queries.

A tester of the fix found that a small site which stands in for a large one allowed only for its own sample: it needed 80 for a burst of 180, and three seeds in eight were a false `go`. While a site is out, the others now allow for its sample too (`TestASiteThatStandsInForAnotherAllowsForThatOnesSample`).

**Test.** `TestNeededAllowsFor` and `TestDecisionsAgreeInRandomInputs`, whose inputs now have mends, dated evidence, validation off, opaque caches, five sites and very unequal users.

**Cost.** `needed` is higher by 20, and by up to some hundreds in a run of millions. It is a bound by construction only in part; the rest is [tested](../../docs/internals/testing.md#the-overload-rule).
