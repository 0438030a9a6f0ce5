# What the fixes of model 6 cost

d9cac0c3 and edbaf4ca ran in turn, three times each, on an idle machine with 32 cores. Each run is `rehearse --seed 1` in a new data folder, without a cluster.

| Seconds | d9cac0c3 | edbaf4ca |
|---|--:|--:|
| The README's example | 12.7, 7.6, 8.1 | 9.7, 8.9, 9.2 |
| `echoing-storm` | 12.3, 11.8, 12.4 | 12.5, 12.3, 12.1 |
| Core-seconds of both | 375, 308, 327 | 357, 349, 349 |
| `halvard`, with `users_failing: 2%, after: 72h` | 30.5, 22.6, 19.2 | 26.1, 23.6, 22.3 |
| Its core-seconds | 441, 360, 329 | 403, 388, 367 |

The decisions are the same, and the last is a `go`.

The gate now judges the whole record, which costs more. With 100,000 resolvers and three updates, a further update took 5.1 s against 0.3 at 9276ec3b, and a dry run 3.3 s against 0.1. [A fix](bugs/gate-slows-updates.md) shortened both. On 4 cores, updates of 1,000 rows went from 1.8 s to 0.5, and the dry run from 0.9 to 0.1. With updates of every row, they went from 6.3 to 4.3, and from 2.9 to 1.7. Those are single runs on a crowded machine. Updates were not timed against d9cac0c3.
