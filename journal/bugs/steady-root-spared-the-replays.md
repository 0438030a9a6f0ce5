# A steady root spared a large resolver its replays

Found by: testers who compared seeds on the real program (lowered-ttl-hides-knots-luck, exposure-rests-on-the-hour, cache-shortens-revocation-unchecked, plan-ends-during-last-tries, and three more inputs).

**How it showed.** With one large resolver, a phase was a `go` on some seeds and a `no-go` on others.

**Cause.** Lists in `isEventful`, `isQuiet` and `IsUnsteadyBefore` said when no hour could matter. They forgot a stored TTL, an observed stolen key, a cache that cuts a revocation short, and tries that outlast the plan.

**Fix.** The lists are gone, and [only a replay clears a resolver](../luck-without-a-list.md). A review had named three more holes. The stand-in for a plain cache lost its mends, and now keeps them. After eight inquiries a cache's own users were no longer tried, and an opaque cache had no witnesses: both now go on. The third went with the lists.

**Tests.** `TestASoundRootSparesNobodyTheReplays` and `TestNoPhaseIsAGoOnOneSeedAndANoGoOnAnother`.

**Cost.** About 10 ms for each kind of resolver at stake. Under a margin of nearly nothing, thousands of different healthy resolvers are now `undecided`.
