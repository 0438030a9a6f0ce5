# Another source's signal lifted the lag of a named resolver

Found by following the guide to a record with the binary.

**How it showed.** A bank with a tenth of the users signalled only K1, which closed the gate. The next day's log had only another source, and opened it.

**Cause.** Every lag gave way to a later sample of half the size. That suits a lag in shares, but a sample says nothing of a resolver that is not in it.

**Fix.** A finding names up to 32 large resolvers that lack the key, and those that signalled as forecast. The lag stands until each has been heard of or observed. Comparing all saved logs since the lag again would also cover many small resolvers, but costs a day's log more for each day that it stands, so it was not built. For those, the rule of samples still holds.

Two more of the kind made no lag at all: a cache counted only its own users, which are mostly none, and resolvers that signalled on different days were not added up.

**Tests.** `TestALagOfALargeResolverIsLiftedOnlyByNewsOfIt`, `TestALackCountsForACachesClientsAndUntilTheNextSignal`.
