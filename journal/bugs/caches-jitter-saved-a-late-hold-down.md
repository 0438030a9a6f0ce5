# A cache's hour saved a client whose hold-down ended after the switch

**Found by:** a round trip of a real Knot 5.6 behind an Unbound 1.17 (seed 8051). **It is not fixed.**

**How it showed.** The Knot's hold-down ended 6 hours after the switch. The real Unbound fetched the new set 3 hours after the switch, so the Knot could never verify one again, and failed for good. The model's Unbound still had the old set over 9 hours after the switch. The Knot took the key from that, and validated.

**Cause.** The model's Unbound probes at its mean interval. A real one draws each gap, so after some weeks it may probe at any hour. `resolver/race.go` doubts such an hour only for a resolver's own jitter and its own hold-down. Here the cache has the jitter and the client has the hold-down, so neither notes a race. Nor is a cache with jitter among the untimed fetchers of `resolver/untimed.go`. With limits, the phases from the switch on were `undecided`, and no `go`.

**Wrong guesses.** `state: lost` plays no part: the test has none. The look [draws the Knot's hour anew](look-redrew-the-hour-of-the-probes.md) here too, so that only 36 of 100 such rows validate. But with no look, and restarts of both that give it the real first sighting, all validate. A further restart of the cache near the switch then decides by its hour.

**What a fix needs.** If a hold-down ends after the switch, and only by a set from before it that a cache with jitter still holds, the key must be unsure until the resolver is seen with it. The doubt must last, since a Knot that misses that set never recovers. That changes verdicts, and so needs a new model.

**Test.** `TestACachesJitterSavesNoLateHoldDown`, whose last case is expected to fail.
