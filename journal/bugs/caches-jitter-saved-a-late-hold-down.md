# A cache's hour saved a client whose hold-down ended after the switch

**Found by:** a round trip of a real Knot 5.6 behind an Unbound 1.17 (seed 8051).

**How it showed.** The Knot's hold-down ended 6 hours after the switch. The real Unbound fetched the new set 3 hours after the switch, so the Knot could never verify one again, and failed for good. The model's Unbound still had the old set over 9 hours after the switch. The Knot took the key from that, and validated.

**Cause.** The model's Unbound probes at its mean interval. A real one draws each gap, so after some weeks it may probe at any hour. `resolver/race.go` doubts such an hour only for a resolver's own jitter and its own hold-down. Here the cache has the jitter and the client has the hold-down, so neither notes a race. Nor is a cache with jitter among the untimed fetchers of `resolver/untimed.go`. With limits, the phases from the switch on were `undecided`, and no `go`.

**Wrong guesses.** `state: lost` plays no part: the test has none. The look [drew the Knot's hour anew](look-redrew-the-hour-of-the-probes.md) here too, so that only 36 of 100 such rows validate. But with no look, and restarts of both that give it the real first sighting, all validate. A further restart of the cache near the switch then decides by its hour.

**Fix.** A cache tells its clients whether jitter lies on its way to the root. After each change of the published keys or the signers, their sightings are unsure until that cache must have the new set: for one probe interval, or a TTL if another cache lies between (`resolver/jitter.go`). The rule for unsure keys does the rest. It covers the first sighting as well as the last, and the doubt lasts, since only a sure anchor ends it.

**Rejected.** Counting such a cache among the untimed fetchers. Their leeway is two TTLs, so a switch after 33 days, which every hour survives, would be `unknown`.

**Tests.** `TestACachesJitterSavesNoLateHoldDown`, and the seeded `TestAClientValidatesOnlyAtEveryHourOfACacheWithJitter`.

**Cost.** A client of an Unbound is sure of a new key up to a TTL later. The window ignores a restart of the cache within it. The report of `halvard` is the same to the byte. An inventory of 2 million rows gained one `unknown`, and its registration and two updates took 89 to 97 processor seconds both before and after.
