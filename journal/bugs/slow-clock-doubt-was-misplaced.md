# The doubt about a slow clock missed some resolvers, and took in others

**Found by:** a tester (the model's fixes). The false doubt came with [the first fix](slow-clock-validated-by-luck.md), and the luck was in d138f83.

**How it showed.** A Knot with a sound cache beside a slow one was `unknown`, though it validated if the slow one failed outright. And a slow clock still got a `go` on some seeds:
if it was permissive and the limits excepted `clock-error`, if two signings fell within its error, or if `clock_set_after` spanned a signing.

**Cause.** A client took the union of its caches' lapses, once for the whole plan. A lapse had one fixed cause, needed the set before it to be accepted, and left out an offset that is set later.

**Fix.** A lapse lasts while the clock rejects a new set and may hold any older one that it accepts, with the offset that it has then. It has the causes that a hit would have, its own and its caches'.
A client asks only the caches that serve it at the time, and is in doubt if all of them may refuse it, or any if it takes the first error. A permissive cache refuses nobody.

**Test.** `TestASlowCacheMattersOnlyToThoseWhoDependOnIt`, `TestNoSlowClockGetsAGoByLuck`, and the restarted BIND in `TestOnlyLuckSparesASlowClock`.

**What was rejected.** An event at each end of a lapse would be exact at any depth, but each would wake all clients. So a client knows only whether a cache above it has lost an upstream, and then takes the union.

**Cost.** Within model 4. Three of 7,000 random resolvers changed a verdict. Each client of a slow cache still books a doubt for each signing: 20,000 of them take 11 CPU seconds for two years of signing every six hours, against 0.3 behind right clocks.
