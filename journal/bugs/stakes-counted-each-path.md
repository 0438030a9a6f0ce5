# A cache's stake counted a client once for each path

Found by: a tester who read the last fixes, and built meshes of caches on the real program (deep-mesh-hides-caches-luck, meshed-caches-replay-for-minutes).

**How it showed.** 82 meshed resolvers took 310 processor seconds. With 14 tiers the sum wrapped around to zero, the top cache was never replayed, and the phase was a false `go`.

**Cause.** `stakesOfCaches` handed users up along every edge.

**Fix.** Each resolver adds its users once to each cache above it.

**Test.** `TestACacheCountsEachClientOnce`.

**Cost.** None that was seen. The 82 take 0.3 seconds.
