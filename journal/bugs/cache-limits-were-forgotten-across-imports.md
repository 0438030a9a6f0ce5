# A cache's limits were forgotten unless its clients were in the same import

Found by: a tester (clients).

**How it showed.** A cache's fresh files had PowerDNS's `dnssec=off` or Unbound's `do-tcp: no`. After `amend --update` the run stayed a `go`. So did two inventories joined by `--upstream`. A dnsmasq that forwarded to its own machine's systemd-resolved with `DNSSEC=no` validated too.

**Cause.** The importer wrote the doubt into the rows of the clients that it could see. The cache's own row could not say it. And a systemd-resolved that did not validate was dropped before anybody looked whether a neighbour forwards to it.

**Fix.** The cache's row says `forwarding: unsigned`, `tcp: disabled` or `max_reply`, and the model applies that to every client. The importer's own walk over links is gone. Clients of a cache without TCP now fail exactly when the key set is too large, where they were `unknown`. A systemd-resolved is kept once a neighbour forwards to it.

Making the cache's row opaque would have needed no new value, but leaves clients `unknown` even while every reply fits. Treating a cache without signatures like an erratic one was tried, and doubted clients that do not validate. Letting `tcp: false` reach clients would have changed the meaning of a firewall in stored populations.

A second tester (the importer's fixes) found three faults in that:

- A relay that named a largest reply or had no TCP was kept as a row, which failed of `validation-off` with all the host's users: a false `no-go`. It is left out again, and the next row takes the lesser `max_reply`. For a relay without TCP that row is `unsigned`, since `tcp: disabled` would also cut its own way to the root.
- A systemd-resolved that listens for other machines was still dropped without trace. It now makes the host's row `unsigned`. Keeping it as a resolver would have doubted the host itself wherever the two form no chain.
- A limit in the files displaced a worse one from `--set`. The worse now counts, unless `--set` gives a draw.

One row stands for all of a machine's addresses, so a client that asks the inner resolver directly gets these limits too.

**Tests.** `TestACachesRowHasTheWorstLimitsOfItsMachine`. `TestACachesLimitsReachItsClientsHoweverTheyAreLinked`, which now rehearses the rows, from one import and from three. `TestResolvedCountsOnceItsNeighbourForwardsToIt` and `TestEachFieldOnItsOwn`. The lab plays neither new value, and says so: `TestCaveatsNameWhatTheLabCannotApply`.

**Cost.** One field and two values, which an earlier release cannot read. Stored populations are unchanged. An inventory that an earlier release imported lacks these facts until it is imported again.
