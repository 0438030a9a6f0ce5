# A cache's limits were forgotten unless its clients were in the same import

Found by: a tester (clients).

**How it showed.** A cache's fresh files had PowerDNS's `dnssec=off` or Unbound's `do-tcp: no`. After `amend --update` the run stayed a `go`. So did two inventories joined by `--upstream`. A dnsmasq that forwarded to its own machine's systemd-resolved with `DNSSEC=no` validated too.

**Cause.** The importer wrote the doubt into the rows of the clients that it could see. The cache's own row could not say it. And a systemd-resolved that did not validate was dropped before anybody looked whether a neighbour forwards to it.

**Fix.** The cache's row says `forwarding: unsigned`, `tcp: disabled` or `max_reply`, and the model applies that to every client. The importer's own walk over links is gone. Clients of a cache without TCP now fail exactly when the key set is too large, where they were `unknown`. A systemd-resolved is kept once a neighbour forwards to it.

Making the cache's row opaque would have needed no new value, but leaves clients `unknown` even while every reply fits. Treating a cache without signatures like an erratic one was tried, and doubted clients that do not validate. Letting `tcp: false` reach clients would have changed the meaning of a firewall in stored populations.

**Tests.** `TestACachesLimitsReachItsClientsHoweverTheyAreLinked`, which now rehearses the rows, from one import and from three. `TestResolvedCountsOnceItsNeighbourForwardsToIt` and `TestEachFieldOnItsOwn`.

**Cost.** One field and two values, which an earlier release cannot read. Stored populations are unchanged. An inventory that an earlier release imported lacks these facts until it is imported again.
