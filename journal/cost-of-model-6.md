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

On a cluster, d9cac0c3 and 092cd44c ran the 18 workloads of [the manual's tables](../docs/internals/measurements.md#speed) in turn. Together they took 135, 119 and 118 s before, and 138, 123 and 124 s after. The median processor time rose by 6%. The README's example rose by 17%, and `many-steps` by 20%, the most of any.

The gate now judges the whole record, which costs more. With 100,000 resolvers at the gate, an update of every row took 4.2 s, against 0.3 at 9276ec3b. On 300,000 rows that had all been updated, an update of one takes 1.8 core-seconds, against 0.3 before b4471b95. Those are single runs on a crowded machine. Updates were not timed against d9cac0c3.
