# Played runs outlasted the patience of some fault tests

Found by: the developer, while running the tests on two cores.

**How it showed.** On two cores of a busy machine, `TestSchedules` and `TestTransfers` ran out of time in the `remedy` that ends them. So did the large storm of `TestStorms`, even on 32 cores beside other work.

**Cause.** A `go` under overload [is played](go-rests-on-estimated-load.md), and the play wasted over half of its time.

- Each lottery drew, started and fast-forwarded every resolver anew. The storm holds twelve.
- The wheels went through all their far items at each turn, and each round went through a bit for every resolver.
- An event waited for memory a dozen times in turn: for each part of its resolver, and for three floods that were mostly empty.

**Fix.** The lotteries of a run of up to 33,333 resolvers copy one `reference.Opening`. Far items wait by turn, and the awake have an index. The next few resolvers that are due are read into the cache together (`memory.Touch`). No lottery was left out, and the reports of both inputs are the same byte for byte.

| Core-seconds, side by side on a busy machine | Before | After |
|---|--:|--:|
| The tests' `remedy` | 39 | 20 |
| One rehearsal of the large storm | 19 | 8.4 |

**What failed.** For a while the large storm ran only with a flag, which hid it. That flag is gone.
The busy tests still wait until other packages have left the machine room. Without that wait all of `test/faults` passed on two cores of a busy machine, in 13 minutes. But the large storm ran out of time when it had a quarter of those two cores, and `go test ./...` can leave it as little.
No play turned out to decide nothing. Of the 40 rehearsals of that `remedy`, 12 are played: two choices of owners, and the ten other seeds that an option must stand. An amendment does play the earlier phases again, but keeping twelve lotteries to go on from would take 700 MB for this storm.

**Test.** `test/faults` under `taskset` on two cores, and `TestACopyOfAnOpeningIsPlayedLikeTheOriginal`.

**Cost.** One use of `unsafe`, which only reads. That `remedy` is still several times as dear as at d138f83, which played nothing.
