# A worker gave up a run for the shared caches that earlier shards had left in its memory

Found by: the developer, when the case `freezes-outgrow-budget` failed again.

**How it showed.** Sixteen workers of 432 MiB finished 20 million resolvers in peace. With takeovers they said 668 times
that the run needs more memory. On a busy machine the case passed.

**Cause.** A worker keeps the history of every shared cache that any of its shards has asked, here of up to 20,000. So
its need grows with the shards that it has computed, and after takeovers it has computed more. The guard took an
interruption on one thread as proof that the run does not fit, although the next try would have begun with nothing. It
also failed all the ranges that were only waiting.

The margin was small, since each stretch of a history held a whole `Service`, and the fixes of the model had made that
larger. With all 20,000 caches in use, the heap held 364 MB in d138f83 and 428 MB at 052a747.

**Fix.** Work tells the guard when another try would get further (`memory.CanShed`), and is then repeated, not given
up. A worker says so once the prepared run has served a shard. It keeps its results, drops the histories, and halves a
piece that was too large by itself. Lost blocks are rebuilt in the same way. A history holds each `Service` once, which
brings the same heap to 325 MB.

**Test.** `TestAWorkerDropsTheCachesOfEarlierShardsAndGoesOn`, `TestWorkThatCanShedIsRepeatedAndBlamesNoOtherPartOfItsJob`.

**Guessed wrong.** 3de9a60, which gave the workers of `up` less. The case does not use `up`.

**Cost.** A run that used to stop now plays its caches again and again. 400,000 clients spread evenly over 20,000 caches
take 6.5 s of processor time with 432 MiB, 42 s with 200 and 75 s with 100, for the same digests. All three used to stop.
