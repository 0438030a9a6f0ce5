# Lotteries side by side outgrew a worker

**Found by** a test of the manual's memory table on real processes (`crews/lotteries-outgrow-worker`).

**How it showed.** 8,000 resolvers at 64 sites took a worker of 16 threads to 390 MiB of 160, and the run stopped. With one thread it was a `go`.

**Cause.** The number of lotteries counted only their resolvers. Each thread of a troupe and each conductor also takes memory for every site. The guard cannot part the plays of one run.

**Fix.** [One account](../fitting-somewhere.md) bounds the plays side by side, in the cluster, on each worker and in a whole run. It also bounds a troupe's parts, and how much a worker is dealt. A run that still fails is tried with one cramped play at a time.

**Tests.** `TestMixedWorkers`, `TestNoWorkerIsDealtMoreThanItsMemoryHoldsWhileOthersHaveRoom`, `TestACrampedPlayKeepsASlowWorkerWhoseMemoryItNeeds`.

**Cost.** None with ample memory. Small workers hold fewer lotteries at once.
