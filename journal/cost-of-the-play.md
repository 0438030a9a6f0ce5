# Whole rehearsals against 2c2f673d

The aim was to make eight played rehearsals twice as quick. **They are 1.44 times as quick, for the same work.**

c664b0f5, less a dozen late lines of the census, and 2c2f673d took three turns each by [the manual's method](../docs/internals/measurements.md#speed). Each workload had the same digests in all six runs. The host kept the machine waiting for 1,395 core-seconds in the first turn of 2c2f673d, and for at most 73 in any other.

| Seconds, every run | 2c2f673d | c664b0f5 | Ratio of medians | Core-seconds, before and after | The wait if those filled 32 cores |
|---|--:|--:|--:|--:|--:|
| `halvard` | 8.8, 6.2, 6.1 | 4.5, 4.5, 4.3 | 1.38 | 89, 96 | 3.0 |
| The README's example | 10.4, 9.2, 8.4 | 5.7, 5.4, 5.3 | 1.70 | 138, 124 | 3.9 |
| `halvard` at 2% | 26.7, 19.9, 19.8 | 14.1, 13.8, 12.8 | 1.44 | 338, 319 | 10.0 |
| `echoing-storm` | 19.8, 12.3, 12.3 | 8.2, 8.1, 7.8 | 1.52 | 201, 203 | 6.3 |
| `nightly-storm` | 22.9, 15.2, 15.5 | 11.2, 11.2, 11.0 | 1.38 | 269, 271 | 8.5 |
| `starved-spill` | 21.7, 16.5, 15.5 | 11.2, 10.8, 11.0 | 1.50 | 228, 249 | 7.8 |
| `recurring` | 114.3, 77.9, 73.0 | 57.8, 56.5, 55.5 | 1.38 | 1,461, 1,469 | 45.9 |
| `twenty-million` | 94.4, 36.6, 36.7 | 29.7, 28.9, 26.3 | 1.27 | 872, 798 | 24.9 |
| **Geometric mean** | | | **1.44** | 1% fewer | A ratio of 1.92 |

Two earlier builds were timed in the same way.

| Ratios, in that order | Geometric mean | Core-seconds |
|---|--:|---|
| f1ebecfa: 1.43, 1.80, 1.65, 1.44, 1.32, 1.47, 1.46, 1.30 | 1.48, and 1.41 in its quietest turn | A sixth fewer |
| 9c6aeab1: 1.38, 1.95, 1.58, 1.78, 1.42, 1.57, 1.36, 1.38 | 1.54 | 5% fewer |

A busy host slows 2c2f673d more, so quiet turns give the lowest ratios. These three may well be one figure.

## The other targets

| | 2c2f673d | c664b0f5 | Target | Met |
|---|--:|--:|--:|---|
| None of the eight is slower | | The least ratio is 1.27 | | Yes |
| 20 fresh random workloads, to the same simulated day | | A median of 1.77 | 2 | **No** |
| `twenty-million` in 10 GB, in seconds | | 39.8, 44.2, 39.8 | | |
| Against the same turn with room | | 1.34, 1.53, 1.51; medians 1.38 | 1.5 | By the medians |
| The case `runs-evict-each-other`, which allows its first rehearsal 17 s | Failed, 26 s, 26 s | **Failed, 52 s, failed** | A minute for both | **No**. [The slowdown was cured](bugs/a-team-slowed-a-tiny-play.md) afterwards. |
| The case `chance-floods-meet` | | [Not run again](overload-in-the-past.md) | | **No** |
| Fresh plays against the plain scheduler, at 21e56846 | | 3,000 equal, 2,403 of them with drops | 3,000 | Yes |
| The same with 209,000 to 393,000 resolvers | | 16 equal, ten of them with drops. The last four ran at 0107c77e. | Ten | Yes |
| The README's example on two cores, in seconds | 62.6, 56.7, 58.1 | 41.7, 41.4, 44.2 | | |

The plays are `go test ./internal/sim/play -cases 1000 -first-case 81700000`, which draws three kinds. The large ones put `storm.Sized(seed, 200000)` through the same comparison, from seed 81800000. They cover up to seven hours, and the largest has 52 million events.

With ample capacity, the manual's eleven workloads took 1.16 to 1.55 times as long in 2c2f673d, by their medians.

### Random workloads

Each build printed the time and the simulated second after every step of a play, by one line that was added to both. 2c2f673d had 20 s. The new build then ran until its first lottery was as far, or for 30 s. Each pair ran once.

| `random-` | Day | Seconds before, after | Ratio | `random-` | Day | Seconds before, after | Ratio |
|---|--:|--:|--:|---|--:|--:|--:|
| 71001 | 114 | 20.0, 6.3 | 3.2 | 71011 | 238 | 20.0, 12.5 | 1.6 |
| 71002 | 13 | 20.0, 11.3 | 1.8 | 71012 | The report | 17.7, 12.7 | 1.4 |
| 71003 | 71 | 20.0, 8.9 | 2.2 | 71013 | 223 | 20.0, 15.3 | 1.3 |
| 71004 | 244 | 19.7, 10.4 | 1.9 | 71014 | 115 | 20.0, 8.8 | 2.3 |
| 71005 | 253 | 19.9, 10.4 | 1.9 | 71015 | 2 | 20.0, 10.1 | 2.0 |
| 71006 | 95 | 20.0, 14.7 | 1.4 | 71016 | 180 | 20.0, 13.0 | 1.5 |
| 71007 | 103 | 16.3, 30.0 | **0.5** | 71017 | 367 | 18.6, 10.7 | 1.7 |
| 71008 | 147 | 20.0, 14.8 | 1.4 | 71018 | 170 | 18.3, 10.2 | 1.8 |
| 71009 | 217 | 19.4, 10.5 | 1.8 | 71019 | 478 | 20.0, 6.8 | 2.9 |
| 71010 | 2c2f673d had not begun to play | | | 71020 | The report | 2.6, 2.4 | 1.1 |

## What got slower

These are of 74faeb5c, in three further turns on a quiet host. The README's example then took 6.9, 6.1 and 5.6 s, and `halvard` at 2% 13.4, 13.9 and 12.5.

| Seconds, and core-seconds | 2c2f673d | 74faeb5c |
|---|--:|--:|
| The first rehearsal of `runs-evict-each-other`: 100 resolvers at 64 sites, on four threads in 96 MiB | 11.5, 11.5, 11.6; 13 | **17.2, 20.7, 19.5; 63 to 75** |
| `expired-copies`, with ample capacity | 41.0, 44.4, 41.1; 1,200 to 1,300 | **Stopped at 60 each time; over 1,800** |

The first came of [a team that spun](bugs/a-team-slowed-a-tiny-play.md), and is cured. The second and `random-71007` were profiled in 9720917f and 2c2f673d, side by side. Each pair ran once, on three threads of a crowded machine and without profile-guided optimisation.

**`expired-copies` pays for the doubt about a site that is behind** (c35a9b4b). With all 1,100 caches and 6,000 other resolvers, it takes 17.0 core-seconds against 12.1. `Account.expectHazards` is 16% of the profile, or 2.7 of the 4.9 more. The lives take 1.2 more, and the tallies 0.7. For each resolver, and each cache on its way, `addExpiries` lists the expiries of a set that is signed every two days. That is half of it, and sorting the list is the rest. The cure is to keep each cache's expiries and merge them in order, which could save up to that 16%. It was not tried.

**`random-71007` was not slower when run again.** At full size, both builds played the same events. The new one reached day 103 in 168 core-seconds against 162, and the storm's 99 millionth event in 517 against 652. Its passes of verdicts beside that storm take 97 core-seconds against 37, and end with the news that a no-go is certain. That is 2 s of 32 cores, so it does not explain 14. The ratio of 0.5 stands unexplained, since it was not repeated on 32 threads.

## What stands in the way

**The work did not fall.** The gain on 32 cores comes of keeping 21 to 28 of them busy, where it was 14 to 24. Some of that is threads that spin or play ahead: on two cores, the README's example takes 0.7 of the core-seconds that it did. Even with all 32 cores busy, today's work would give 1.92. So half the wait needs less work, and no stage has a factor of two to spare.

| Stage | It takes | Its roofline | The profile, and what was tried |
|---|---|---|---|
| The census, the cast and the verdicts | 34 of `halvard`'s 55 core-seconds on a few threads | 28, with a perfect single pass | [one-pass](one-pass.md): five designs were estimated, and the best saves a tenth. |
| One resolver's life within those | 68,000 instructions, and no function has 3% | 0.9 of its time with all data at hand, and 0.75 with a second, lean copy of the rules | [instructions-of-a-life](instructions-of-a-life.md): twelve variants gained at most 6%. [quiet-life](quiet-life.md) has the odd kinds. |
| A contested try | The rules are a fifth to a third of a play. Each other step takes 10 to 25 ns. | The rules' 45 to 70 ns, if nothing were kept. A flat tape would gain a fifth. | [cost-of-a-try](cost-of-a-try.md): what narrow windows save in tickets, they cost in turns. |
| Sharing out a round | A third to seven tenths of a play's wait was no work. An eighth to a third of the wait has gone since. | The parts' mean | [wait-of-the-play](wait-of-the-play.md): pieces, a team, a head start and two parts for each thread |
| The conductor | 0.5 of `halvard`'s play of 2.8 s, and 15 of `recurring`'s 62 | About 70 exchanges for `halvard` | [conductors-time](conductors-time.md): each way to have fewer cost more in points. |
| A `go`'s further lotteries | Two thirds of `halvard` at 2% | | [one-pass](one-pass.md#what-was-built): they begin with the first one's runners. Recalling the untouched would save 7%. |
| A site that is short from the origin | 280 million tries and 300,000 exchanges for each seed | 28 s for each of three seeds | [overload-in-the-past](overload-in-the-past.md): only another model meets the minute. |

[where-the-time-goes](where-the-time-goes.md#what-stands-in-the-way) has the same for many machines.
