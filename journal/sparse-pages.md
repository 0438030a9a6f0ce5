# Small populations, and idle workers

## Problem

Forty random workloads that nobody had used, `random-301` to `-340`, were run with 2,000 resolvers and a limit of 2%. Twenty-nine took over 15 core-seconds. Half of that was the leader's. It went through all 1,024 seconds of each watched page about ten times, though a page had some tens of tries.

## What each change gained

The figures are core-seconds, with both builds at work on the same busy machine. All digests stayed the same.

| Change | Inputs | Before | After |
|---|---|--:|--:|
| A block keeps a set of the seconds that have tries, and a page of shares is revised by its changes | Sixteen of those forty | 116 | 102 |
| | The best of them, `random-303` | 6.7 | 4.0 |
| | Six large ones, at an eighth of their size | 85.3 | 87.4 |
| Lines are put together in place | Those six | 87.4 | 86.5 |
| A draw has four fields, and so stays in registers | Five others, at a quarter of their size or more | 351 | 346 |

So a page with tries in every second costs a little more than it did. That was accepted, since most people's first rehearsals are small.

Lotteries that are played side by side are now also judged side by side. One after another, those fifteen rounds had taken 3 s of a wait of 13 s, for `random-318` on eight cores.

## What did not help

**Giving runners their next turns while an answer travels.** [The estimate](beats.md#what-is-left) was a fifth of the wait. The commit "Try giving runners their next turns while an answer travels" has it, and the next takes it out. These are waits in seconds, at a quarter of the size, on four workers and eight cores.

| | `halvard` | `echoing-storm` | `starved-spill` | `nightly-storm` | `random-227` |
|---|--:|--:|--:|--:|--:|
| Without | 6.5 | 16.7 | 18.8 | 16.4 | 8.3 |
| With | 6.7 | 16.9 | 19.6 | 15.8 | 8.0 |

The mean troupe's time within the exchanges fell by 2 to 13%. But on one machine the leader needs those cores in just that time. A whole resolver cannot be played ahead at all, because it tells its load again from a frontier that will have moved.

**Huge pages,** tried again now that the play mostly waits for memory. For the large lists they gave 66, 133 and 35 core-seconds on three inputs, and for the whole heap 68, 139 and 35, against 66, 133 and 34.

**A closer census before the lottery with the most load.** In the README's example that lottery casts everybody, for 17 core-seconds, to play one day without a drop. By its density the closer census would cost about 12. Not built.

## The roofline on 32 cores

| Workload | Core-seconds in one process, on eight threads | Those over 32 | Core-seconds of a cluster on 32 | Target, seconds |
|---|--:|--:|--:|--:|
| `halvard` | 69 | 2.2 | 94 | 4 |
| With 2% | 185 | 5.8 | 360 | 8 |
| `echoing-storm` | 161 | 5.0 | 225 | 10 |
| `starved-spill` | 165 | 5.2 | 244 | 10 |
| `nightly-storm` | 206 | 6.4 | 312 | 10 |
| `recurring` | 853 | 27 | 1,593 | 30 |

The fourth column is of d6e7030d. On eight cores a cluster took about 1,020 for `recurring`, so the messages and the nodes add a fifth. The rest comes only when all 32 work, which points to cores that share their caches or their hardware; that was not measured apart. The targets thus ask for 50 to 90% of a perfect spread, where a play gets 30 to 45%.
