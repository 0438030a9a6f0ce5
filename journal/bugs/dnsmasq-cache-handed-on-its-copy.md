# A dnsmasq cache handed on its own copy of the key set

**Found by:** the lab, as a false `fails` (`dnsmasq-76`). The developer found the false `validates` while fixing that. It was in d138f83.

**How it showed.** A client whose clock was ahead recovered up to a TTL later than the real one. And a real Unbound, BIND, PowerDNS or dnsmasq that restarted
during bad signatures failed behind a dnsmasq, on both Debian releases, where the model's validated. After a switch they failed 34 hours sooner than the model's.

**Cause.** dnsmasq keeps the key set for its own validation, but passes each client's query for it on. The model had it answer from its copy, like the other programs.

**Fix.** The clients of a cache with `relays_transport` that asks the root get the root's set of that moment, with its whole TTL. So do those of a second such cache below it.
Behind any other cache its copy ends with that cache's, so nothing changes there. With that, those clients agree with the real ones in every phase, and so does one behind two dnsmasqs.
Of the lab's 2,040 kept trials none became a missed failure, and `dnsmasq-76` no longer differs.

**Tests.** `TestADnsmasqCacheHandsOnANewSetAtOnce` and `TestADnsmasqCacheHidesNoBadSignatures`.

**What is left out.** The cache gives errors only once its own copy fails, so a client that needs a valid upstream may meet a cache's stale anchor up to a TTL late.
The queries that it passes on are not counted in the root's load.

**Cost.** Within model 4. No stand-in plays those clients' fetches. For 100,000 of them over six months, a rehearsal took 2.5 processor seconds instead of 0.4, in one run each.
