# A dnsmasq cache handed on its own copy of the key set

**Found by:** the lab, as a false `fails` (`dnsmasq-76`). The developer found the false `validates` while fixing that. It was in d138f83.

**How it showed.** A client whose clock was ahead recovered up to a TTL later than the real one. And a real Unbound, BIND, PowerDNS or dnsmasq that restarted
during bad signatures failed behind a dnsmasq, on both Debian releases, where the model's validated. After a switch they failed 34 hours sooner than the model's.

**Cause.** dnsmasq keeps the key set for its own validation, but passes each client's query for it on. The model had it answer from its copy, like the other programs.

**Fix.** The clients of a cache with `relays_transport` that asks the root get the root's set of that moment, with its whole TTL. So do those of a second such cache below it.
Behind any other cache its copy ends with that cache's, so nothing changes there. With that, those clients agree with the real ones in every phase, and so does one behind two dnsmasqs.
Of the lab's 2,040 kept trials none became a missed failure, and `dnsmasq-76` no longer differs.

**Tests.** `TestADnsmasqCacheHandsOnANewSetAtOnce` and `TestADnsmasqCacheHidesNoBadSignatures`.

**What that fix got wrong.** A tester (the model's last fixes) found two things, neither of them released.

- Such a client's probes renewed its set before the plan's start, but not after it. So the start, or the day of a short fault, turned a `go` into a `no-go`.
  Now they renew it at all times, as they do from the root (`TestProbesThroughADnsmasqCacheRenewTheSet`).
- A root that was out still answered the query: a false `go`. Now the fetch fails with `root-outage`, unless another of the client's caches has a set
  (`TestADnsmasqCacheHidesNoOutageOfTheRoot`). This follows from the rule, and was not tried on real programs.

**Still open.** Each of these can give a false `go`.

- The cache gives errors only once its own copy fails, so a client that needs a valid upstream may meet a cache's stale anchor up to a TTL late
  (`TestADnsmasqCachesStaleAnchorReachesItsClientsAtOnce`).
- The queries that it passes on are not counted in the root's load, so `needed` can be too low (`TestNeededCountsTheQueriesThatADnsmasqCachePassesOn`).
  Neither overload nor an outage of TCP stops them. The census and the play choose whom to count from a resolver's own behaviour and route, which say nothing of its cache's.
  Adding the most that each client could send, as for an opaque resolver, would make healthy sites short. Neither change was tried.

**Cost.** Within model 4. No stand-in plays those clients' fetches. For 100,000 of them over six months, a rehearsal took 2.5 processor seconds instead of 0.4, in one run each.
