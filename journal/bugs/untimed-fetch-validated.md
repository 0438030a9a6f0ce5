# A resolver validated by a timer that the real program does not keep

**Found by** the lab's scenarios on the knife edges, and a review of the replays.

**How it showed.** The clients of a restarted cache without validation, a restarted BIND and a Knot with static anchors validated through a brief fault that failed the real programs. With 400 small caches in step, the run was a `go`.

**Cause.** The model lacks their timers, and only the largest resolvers were replayed, one at a time.

**Fix.** [They are in doubt through each fault](../untimed-fetches.md), and for one TTL more.

**Tests.** `TestNoClientValidatesByTheHourOfAPlainCachesStart` holds random clients against twelve other hours of their cache. `TestAProgramThatMayProbeAtAnotherHourIsInDoubt` has the 14 scenarios that the lab missed for these reasons. `TestNoGoRestsOnAFetchThatNoClientAskedFor` has the 400 caches.
