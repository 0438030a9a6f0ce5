# Larger replies later on doubled the load of earlier phases

Found by: the property test of [larger-replies-made-a-cache-opaque.md](larger-replies-made-a-cache-opaque.md). It was a known issue.

**How it showed.** After an amendment with a site's first `max_reply` over 1,452 bytes, earlier phases showed up to twice the `needed`, and could turn `undecided` with another digest.

**Cause.** A resolver that is known only from captures then gets a second candidate, which loses fragments. The bound on the load adds up all candidates. Until a site sends fragments the two do exactly the same, so the resolver counted twice.

**Fix.** `Behaviour.Echo` is the time in which a candidate only repeats another. Its queries have no weight then, in the census and the lottery with the most load. The rule is in the resolver, so both schedulers have it. Clients that meet such a candidate inherit the time: the first try forgot those of a dnsmasq, which passes their queries on. The two candidates also share one path for denials while no site can tell them apart.

**Tests.** `TestLargerRepliesLaterLeaveEarlierPhasesTheirRoom` is an ordinary test now. The random test beside it keeps the sites' limits and compares whole reports, where it had compared digests. `TestCapturedResolversLoadTheRootAsInThePlainScheduler`.

**Cost.** Such a candidate is no runner until then. The amendment still gives every phase a new key, and the further lotteries take their kinds in another order, so a thin `go` under overload meets other luck.
