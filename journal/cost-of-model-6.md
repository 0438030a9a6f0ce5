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

On a cluster, d9cac0c3 and 092cd44c ran the 18 workloads of [that release's tables](past-figures.md#release-2c2f673d) in turn. Together they took 135, 119 and 118 s before, and 138, 123 and 124 s after. The median processor time rose by 6%. The README's example rose by 17%, and `many-steps` by 20%, the most of any.

`twenty-million` and the real rollover were timed in the same way at 56731964. The README's example then took 8.7, 8.2 and 8.4 s, against 9.1, 6.9 and 6.5. An update of one row at the gate takes ten times as long as it did, since the gate judges the whole record, and every updated chunk is opened for its first date.
