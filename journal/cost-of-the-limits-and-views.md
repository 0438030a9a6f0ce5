# What the fixes of limits, views and chance cost together

The guard around every command, the one account of memory, the greeting and the room for chance all lie on a rehearsal's path. So d8da19e0 and b1cf6aa4 ran in turns on one quiet machine of 32 cores, four times each after a warm-up, on seed 7.

| `examples/halvard` | d8da19e0 | b1cf6aa4 |
|---|--:|--:|
| Without limits | 4.5–4.8 s | 4.5–4.7 s |
| At 2%, a `go` | 9.5–10.2 s | 9.5–10.1 s |
| Both, in processor seconds | 335–351 | 330–346 |

The digests were equal. Counting large caches in the spread (7d214226) kept that `go` on seeds 1 and 7, for no more processor time, on a host that was too busy for wall times.

At b9bf34a2, 30,000 fresh cases from 270110000000 equalled the plain scheduler. Of the 770 shared cases that were run at e80d5f79, all passed but `freezes-outgrow-budget`, which cannot set itself up.

The source grew from 180,700 to 184,000 lines, so the fixes again added more than they replaced.
