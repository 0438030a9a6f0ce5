# What asking again costs, against 2c2f673d

21e56846 and 2c2f673d took three turns each on a machine with 32 AMD EPYC cores that ran nothing else, by [the manual's method](../docs/internals/measurements.md#asking-again). Its host kept it waiting for 77 to 586 core-seconds in a turn of the new build, and for 8 to 285 in one of the old. Core-seconds rise with that, so the first turn is the worst.

| Every run | 2c2f673d | 21e56846 | Target | Met |
|---|--:|--:|--:|---|
| `destroy` moved by `branch`, as a share of the first rehearsal's work | 0.97, 0.98, 1.03 | 0.19, 0.25, 0.26 | 0.25 | Just, by the median |
| By `amend` | | 0.20, 0.26, 0.26 | 0.25 | Just not |
| By a sweep | | 0.19, 0.22, 0.24 | 0.25 | Yes |
| One row, in core-seconds | 98, 106, 92 | 5.8, 3.9, 3.2 | 3 | **No** |
| The nodes' part of the next eight reports, which meet both other replicas | 81, 84, 69 | 0.2, 0.3, 0.2 | 0.2 for each | Yes |
| The second day's update | 109, 110, 93 | 36, 37, 21 | 20 | **No** |
| The second day's `observe --save` | 120, 111, 91 | 7.2, 8.0, 5.6 | 30 | Yes |
| The first day's | 28, 22, 22 | 40, 27, 24 | 30 | By the median |
| `owners` for 20 readers, p99 in seconds | 4.4, 13.2, 8.2 | 0.79, 0.57, 0.40 | 0.5 | **No** |
| `diff` | 4.0, 15.9, 14.5 | 0.66, 0.43, 0.35 | 0.5 | By the median |
| `remedy` of the README's example, in seconds | 60.6, 55.5, 55.1 | 26.9, 25.2, 23.6 | 20 | **No** |
| The same on [32 workers](where-the-time-goes.md#the-schedulers-targets), in one run | | 37.4 | 15 | **No** |
| At 40,000 resolvers, in rehearsals' work | Not run again | 17.5, 15.9, 14.2 | 30 | Yes |

The moved `branch` took 86, 86 and 71 core-seconds, after first rehearsals of 447, 342 and 278. So its best share comes of a slow first rehearsal. `remedy` at 40,000 took 76, 49 and 50 s, which is longer than at 2 million, and 1,509, 1,127 and 1,139 core-seconds. The new `remedy` [computes less](polls-in-remedy.md#what-was-done) than the old.

## After the last fixes of luck

74faeb5c then took three turns on a quiet host. **One row has come to cost two to three times as much,** and a day's update misses its target by half.

| Core-seconds, every run | 74faeb5c | Target |
|---|--:|--:|
| `destroy` moved by `branch`, and its share | 68, 73, 73; 0.23, 0.22, 0.25 | 0.25 |
| One row, on the second day | **10.4, 11.5, 10.0** | 3 |
| The second day's update | **29, 34, 30** | 20 |
| Its `observe --save` | 5.9, 6.3, 5.8 | 30 |
| The nodes' part of eight reports | 0.2, 0.2, 0.2 | 0.2 for each replica |

The wait for one row is still 1.2 to 1.4 s. The profiles below lack the check of luck, so 9720917f was profiled again: one run with 500,000 rows, on a crowded machine and without profile-guided optimisation. **The check is 38% of one row, and 22% of the second day's update.**

| Part | Of one row's 11.2 core-seconds | Of the update's 20.2 | What would cure it |
|---|--:|--:|---|
| [`summon`](bugs/a-thin-margin-outran-the-search-for-luck.md), which reads every row whenever a cache could use up the margin | 19% | 11% | Revise the rolls from the changed rows, as the largest stakes are. They also depend on each margin and on the caches' stakes, so a kept roll must cover a thinner margin. |
| The replays, `luckCheck.do` | 18% | 11% | Let `summon` hand on the resolvers that it has drawn. `drawStake` loads a whole shard for one of them, which is half of this part. |

Over half of the two is `Roster.Shard`, which builds a shard again once the collector has taken it. The guess that `summon` alone was the cause was half right. Another 19% of one row is the census's count of seconds. No older build was profiled beside it, so the check is not shown to be the whole rise. Neither cure was tried.

## Sixty days

At 21e56846, three records ran side by side on that machine, each on ten cores and with its own seed.

| Core-seconds: the log, the update, one row | Day 2 | Day 60 | The log and the update, against day 2 |
|---|--:|--:|--:|
| The first | 5.7, 21.1, 3.3 | 8.2, 22.4, 4.4 | 1.14 |
| The second | 5.1, 22.3, 4.8 | 7.6, 24.5, 4.2 | 1.17 |
| The third | 5.9, 21.1, 3.1 | 8.1, 23.6, 3.6 | 1.17 |

The target of 1.5 is met. The log alone costs 1.4 to 1.5 times as much. An earlier 1.6 came of a machine whose load rose in between.

## What stands in the way

| Miss | Roofline | Where the rest goes | What was tried |
|---|---|---|---|
| A moved date | Two rounds of verdicts, or 0.22 | Nearly nothing else is left. Only [a cheaper life](instructions-of-a-life.md) would help. | [trails](trails.md) |
| One row | About 1 core-second | 1.3 for a pass over everybody's sheets, 0.6 for the collector, 0.5 for the command, 0.3 each for the largest stakes and the census | [gate-review-on-the-workers](gate-review-on-the-workers.md#the-largest-stakes) |
| A day's update | About 10 | Two scans of the delta take 4.8, and the replays 5.8. One delta for both would save 3, but only on one coordinator. | [The same](gate-review-on-the-workers.md#not-taken) |
| `owners` | One pass over the records, 2 to 3 core-seconds, which is 0.3 s on eight cores | The p99 is the wait of those who come during that pass. The median is 0.04 s. Ranking before anybody asks would end it, at that cost to every run. It was not built. | [every-command-again](every-command-again.md#twenty-readers) |
| `remedy` | A played `go` and three passes, or 14 s | Its 543 to 605 core-seconds alone take 17 to 19 s. The `go` has four lotteries on this seed. Seeds with two took 16 and 19 s. | [polls-in-remedy](polls-in-remedy.md) |
| `remedy` on 32 workers | | Three batches of rehearsals follow each other, and polls run on the client. The workers were 12% busy. | [where-the-time-goes](where-the-time-goes.md#what-stands-in-the-way) |
