# A resolver validated by an hour that its home had set

**Found by** running on 20 or 24 seeds the six plans in which [the home still decided](../trying-the-last-fixes-again.md#what-is-left). A drawn hour is luck, and a small resolver keeps it. But it must then fail on some seed with either home.

| Plan | Fails with the lagging home | With the other | So |
|---|---|---|---|
| A site thaws, above two tiers of caches | 0 of 24 | 20 of 24 | This bug |
| A ZSK is dropped early, after a freeze | 24 of 24 | 7 of 24 | The same cause |
| A frozen site is retired, and the set shrinks | 13 of 24 | 5 of 24 | Luck, but now in doubt too |
| A slow site's set expires | 3 of 24 | 3 of 24 | Luck |
| A set shrinks, under a slow site | 14 of 20 | 6 of 20 | Luck |
| A set grows as a frozen one runs out | 0 of 20 | 20 of 20 | [Another bug](an-expiring-copy-hid-a-larger-set.md) |

**Cause.** Whoever holds a lagging site's copy asks again in the second in which that expires. From then on its hour is the same on every seed, although a real program may have held the other site's copy.

**Fix.** From that expiry on, whoever may ask that site and another counts as having its timers at any hour. It and its clients are then in doubt through each later fault, and for a TTL more. A ZSK that is dropped while its data is cached now counts as such a fault, for every kind of resolver whose hours are not known.

**One large resolver.** Its replays draw the home again, as well as the hour. In the two plans that are still luck, one with nearly all users got no `go` on six seeds. Nor did it in the first plan, even before the fix.

**Afterwards,** no resolver differed by its home in 120 fresh plans with narrow paths and wrong clocks.

**What it costs.** Some doubts are needless. In `departures/bind-stays-on-udp` a site is 60 days slow, so a larger set counted as a brief change, and an Unbound and a Knot that lose fragments became `unknown`. That plan now lasts 75 days instead of 30, with the same verdicts as before.

**Test.** `TestNoResolverValidatesByAnHourThatItsHomeSet`. Nobody else has tried the fix.
