# A distant worker never joined

**Found by:** a test of real processes behind proxies with a round trip of a second (`promised/distant-worker-never-joins`).

**How it showed.** The journal took writes, but most workers logged "cannot reach any coordinator" for good.

**Cause.** A worker uses a link only once it has heard who is revoked. That takes about seven round trips, and a hearing had 5 s, the coordinator's relay 5 s, and the whole dial at most 8 s.

**Fix.** Each of the three adds `wire.Afar`: four times the measured round trip to the other end, and four times that from there to the replicas. The dial's own deadline now only tells a frozen coordinator from a live one. Raising it was rejected, since each frozen coordinator would then cost near workers that long.

**Test.** `TestAWorkerWaitsLongerForTheListIfItsCoordinatorIsFar`, seen to fail without the hearing's or the dial's part. The relay's part has no test of its own. The case passed three times of three.

**Cost.** On a near network, some milliseconds more before a hearing fails.
