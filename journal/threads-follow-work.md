# Threads follow work

## Problem

A hundredth of `halvard` with `limits: {users_failing: 2%, after: 72h}` holds 16 lotteries of 20,000 resolvers. On 32 cores it took 150 to 190 core-seconds, as much as the full size, while one thread took 29 to 32. The aim was a fifth of that, without a longer wait.

## Where it went

This is one profile of 2e2a6d3a on a busy machine, in core-seconds, with seed 801.

| | One thread | 32 | Why |
|---|--:|--:|---|
| Troupes | 10.4 | 55 | Every play had a part for each 1,024 resolvers. A part keeps bounds and a slot for every page, and counts its own tiles, so 20 parts did that 20 times. |
| Helpers that spin | 0 | 14 | Each of 14 plays had a team of 32, which stayed for 2 ms. |
| Blocks and points | 8.7 | 33 | The slack of 20 parts kept each window at its widest: 7,000 blocks of up to 32 KB, with 65 tries each. Every try was a wait for memory, and the kernel had 25 seconds of page faults. |
| Shares between processes | 4 | 5 | A play travelled as JSON. |
| Verdicts, censuses and luck | 5.2 | 8.4 | |

Fourteen lotteries were also begun on a wrong guess and begun again, which is a third of the plays' work on 32 threads. The engine now waits for the first drop of the lottery with the most load. No thread had an automaton of its own, and the collector took 2%.

## The rule

A part costs about five units of work for each page and site, and this play has 56. So a thread must have 20, and 256 for each round (`play/threads.go`). One number then sets the parts, the slack, the team and how long its helpers stay.

- A play began with a thread for each 8,192 resolvers. From the third lottery on it took a quarter of that, since those go abreast. [A second attempt](#thriftier-threads) gave each thread more.
- If it then finds work for four times as many, for long enough to pay for a cast, its troupes are dismissed and cast again. That is the path of a lost troupe, so it needs no proof of its own.
- A window holds only as many blocks as a round is worth.

| Option | Outcome |
|---|---|
| A fixed number of resolvers for each thread | Not built. A hundredth of `starved-spill` has work for 74 threads, and of `ttl-1h` for 96. |
| The process's cores, divided by its plays | Not built. The first two lotteries would keep 16 parts each, and a troupe's answers would depend on its neighbours. |
| Splitting a part in place | Not built. Its lines, tickets and bounds would all have to move, where a cast needs no code. |
| Fewer threads again, once the work has fallen | Not built |

## Outcome

42831560 and this work, with that of the engine beside it, took turns on 32 idle cores. The seed is 801 unless another is named.

| Every run | Seconds, before | After | Core-seconds, before | After |
|---|--:|--:|--:|--:|
| **A hundredth at 2%** | 13.2, 10.5, 10.4 | 5.5, 5.4, 5.9 | 228, 190, 187 | 39, 39, 43 |
| With seed 3 | 10.5 | 6.3 | 162 | 52 |
| A thousandth | 5.5 | 4.6 | 95 | 28 |
| A tenth | 6.8 | 5.3 | 92 | 69 |
| The full size | 9.5, 10.2, 9.8 | 9.6, 9.7, 9.3 | 218, 234, 224 | 231, 233, 225 |
| The full size without limits | 4.6, 4.7, 4.7 | 4.5, 4.6, 4.6 | 97, 101, 98 | 97, 102, 102 |
| A sweep of a hundredth at 2%, seeds 1 to 6 | Stopped at 30 | 11.0 | Over 757 | 231 |
| `remedy` for a fiftieth of `with-limits`, seed 1 | Stopped at 50, after 97 of 103 rehearsals | 42.2 | Over 1,088 | 1,021 |

**So the first row takes 4.4 to 5.8 times fewer, and 4.9 by the medians.** That is a little short of the aim of 35 to 38 core-seconds. One thread takes 25, for 29 to 32.

Small plays with much work are cast again, and wait no longer. These are single runs of a hundredth, before and after the rule alone.

| | `echoing-storm` | `nightly-storm` | `starved-spill` | `recurring` | `ttl-1h` |
|---|--:|--:|--:|--:|--:|
| Seconds | 2.0, 1.9 | 2.8, 2.7 | 2.5, 2.1 | 5.1, 4.4 | 5.7, 4.6 |
| Core-seconds | 12, 12 | 27, 15 | **16, 23** | 58, 38 | 42, 38 |

## Thriftier threads

Each thread of the first two lotteries now needs twice the work, and of the later ones one and a half times. 697c6c02 took turns with that change alone on 32 idle cores.

| Every run | Seconds, before | After | Core-seconds, before | After |
|---|--:|--:|--:|--:|
| **A hundredth at 2%** | 6.6, 5.3, 5.8 | 6.1, 5.4, 5.8 | 50, 40, 43 | 39, 36, 36 |
| A tenth at 2% | 6.1, 5.0, 5.8 | 5.8, 5.4, 5.2 | 74, 70, 69 | 63, 60, 59 |
| A hundredth of `starved-spill` | 2.4, 2.8, 2.7 | **3.0, 3.1, 3.0** | 25, 18, 21 | 18, 18, 20 |
| A twentieth of `echoing-storm` | 4.0, 3.7, 3.7 | 3.8, 3.7, 3.9 | 48, 46, 49 | 44, 47, 50 |

It was kept, although a small play with much work waits a tenth longer.

## Each change by itself

These are core-seconds of the same run. Those on one thread ran side by side on a busy machine, so a twentieth means nothing.

| Change | Measured | Before | After |
|---|---|--:|--:|
| The rule, with the next three rows (8af3d98a) | All, on 32 idle cores, three runs | 154 to 184 | 54 to 61 |
| Windows of 2^19, 2^16 and 2^14 seconds | The plays, on one thread | 17.0 | 15.9, 13.6 |
| A sparse block is fetched ahead, and only its stormy seconds are read again | Correcting and reading, on one thread | 4.5 | 3.4 |
| Shares travel outside the JSON | Packing and unpacking, on one thread | 2.0 | 1.4 to 1.7 |
| Lanes begin at their first drop, and a rhythm's rows have 64 seconds | Their allocations, in MB | 1,220 | Under 200 |
| Huge pages for plays that go abreast | The kernel, on 32 busy cores, two runs | 4.0, 5.2 | 1.1, 3.4 |
| Helpers that never stay, for 2 ms | All, on 32 idle cores, one run | 58 | 53.5 |

Helpers that never stay also took a hundredth of `starved-spill` from 23 core-seconds to 12, but its wait from 2.1 s to 2.6. So they now stay for 64 µs for each of the team's threads, which was not timed by itself.

## Fewer exchanges for far troupes

On 64 small machines a troupe computes for 0.4 s in all exchanges after the first, and those take 1.6 to 2.0 s. The troupes' work was even: the most was within a tenth of the median wherever there was much. So the number of exchanges counts. These are counts from 64 troupes in one process, with the slack of a round trip of 6 ms.

| Exchanges; million points | Before | Twice as wide after any round with few flips | Four times | Twice, after three days of such rounds (kept) |
|---|--:|--:|--:|--:|
| `halvard` | 76; 34 | 59; 38 | 64; 52 | 60; 35 |
| Its lottery with the most load | 101; 81 | 93; 106 | | 94; 82 |
| A quarter of `echoing-storm` | 254; 75 | 204; 78 | | 213; 76 |
| A quarter of `starved-spill` | 482; 87 | | | 382; 89 |

The second and the last column also log 18 hours beyond a phase's end, so that the next phase's first round has a window, and widen sooner in a calm.

Answers are now sorted by stripe first. That leaves the conductor 400,000 lists for 2.4 million, and took its work between exchanges from 1.6 to 1.8 core-seconds to 1.3 to 1.4, for 8% more bytes.

## What is left

- **The cast of a one-core troupe** takes 130 to 270 ms for 32,000 resolvers, and has [no function to speak of](instructions-of-a-life.md). It was not changed.
- **A site's blocks are built on one thread.** That is 0.33 s of `halvard`'s play on eight ideal cores, three quarters of it beside an exchange.
- **`remedy` on a small population** is no longer held up by its plays, which are a ninth of it. The check of luck is a third: each hastened replay has a profile of its own, so the whole resolver plays each start.

## Wrong guesses

- **That narrow windows help on any number of threads.** With a team of 32 around one part, windows of 2^15 seconds took 15 to 18 core-seconds for 8 to 12.
- **That a cap on a site's blocks would do.** Alone it left the logs as long as before, and gained a quarter of what a narrow window does.
- **That less collecting would help.** `GOGC=400` doubled the kernel's time.
