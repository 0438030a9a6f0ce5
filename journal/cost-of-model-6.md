# What the fixes of model 6 cost

d9cac0c3 and 7dd7f2f3 ran in turn, three times each, on an idle machine with 32 cores. Each run is `rehearse --seed 1` in a new data folder, without a cluster.

| Seconds | d9cac0c3 | 7dd7f2f3 |
|---|--:|--:|
| The README's example | 11.7, 7.5, 7.7 | 9.3, 8.8, 9.0 |
| `echoing-storm` | 13.1, 12.2, 12.8 | 12.9, 13.9, 12.7 |
| Core-seconds of both | 394, 333, 338 | 368, 363, 363 |

The decisions are the same. Updates, which now settle the load again, and the gate's review of saved logs were not timed against that release.
