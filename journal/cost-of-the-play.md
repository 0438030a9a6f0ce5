# Whole rehearsals against 2c2f673d

f1ebecfa and 2c2f673d took three turns each on a machine with 32 cores that ran nothing else, with `rehearse --seed 1` and no cluster. Its host had other tenants. Each workload had the same digests in all six runs.

| Seconds, every run | 2c2f673d | f1ebecfa | Ratio of medians |
|---|--:|--:|--:|
| `halvard` | 9.2, 6.6, 6.9 | 4.8, 6.4, 4.5 | 1.43 |
| The README's example | 11.8, 10.2, 10.1 | 5.7, 6.7, 5.4 | 1.80 |
| `halvard` at 2% | 25.0, 22.7, 21.5 | 13.8, 15.8, 13.2 | 1.65 |
| `echoing-storm` | 14.6, 12.5, 11.6 | 8.7, 10.4, 8.0 | 1.44 |
| `nightly-storm` | 19.2, 16.5, 14.0 | 12.5, 16.2, 12.0 | 1.32 |
| `starved-spill` | 18.9, 22.0, 15.5 | 12.8, 13.6, 11.5 | 1.47 |
| `recurring` | 91.8, 110.5, 69.1 | 63.0, 65.6, 56.8 | 1.46 |
| `twenty-million` | 43.1, 51.1, 32.5 | 34.2, 33.2, 27.0 | 1.30 |

The geometric mean is 1.48, against a target of 2. In the third turn, the quietest, it is 1.41. Core-seconds fell by only a sixth, so most of the gain is from keeping more cores busy.
