# A solver whose echoes sleep

This mechanism has been replaced: see [exact-overload](exact-overload.md).

## Problem

The step between the two passes runs on one core. At 76e6ec1 it took 62 s on `nightly`, where nothing is ever dropped, and a median of
1.6 s on 50 random workloads. It listed every second of every night, followed each echo second by second, and had a bug that kept dead
waves alive. Its `wave` had 34 fields and was several things at once.

## Options

| Design | Finding |
|---|---|
| Templates, sleep and cheaper tries, added to the waves | A prototype had a median of 0.16 s, and added 800 lines. It left 3 to 35 core-seconds for the load figures. |
| One dense delay line for each class | 800 to 3,600 s a plan in a prototype, and hopeful in 37 of 134 cases. |
| Count waves at their mean once a budget is spent | Hopeful in 70 of 134 cases in a prototype. |
| Play a sample with the real rules, in time order | Not built. Lasting overload costs a lottery in each of millions of seconds, as tickets did ([overload](overload.md)). |
| **Cohorts, queues and rings** (67ff694) | Chosen. |

## The choice

The essay above `solver` describes it. Three things avoid the cost.

- **Sleep is the normal state.** An echo that is answered at once returns in the same seconds of the next period, so it stays where it
  is in a ring. A site's ring is read only for its peak, and woken one block at a time.
- **A cycle of restarts is worked out once**, and begun again in each turn.
- **A block is cut only where its rate really changes.** A window of ten minutes is a few cohorts, and not 600.

The load figures come from the same rings, so nothing is left to compute beside the verdicts.

Processor seconds of the solver, without reading its census, in single runs on a busy machine:

| Workload | 76e6ec1 | First version | After the three mends below |
|---|--:|--:|--:|
| `halvard` | 0.2 | 0.19 | 0.09 |
| `nightly` | 62 | 0.72 | 0.66 |
| `recurring` | 0.8 | 1.5 | 0.57 |
| `random-1` | 0.7 | over 8 | 1.5 |
| `random-6` | under 0.3 | 5.0 | 0.06 |
| `random-17` | 71 | 0.58 | 0.20 |
| `random-20` | 39 | 1.6 | 0.50 |
| `random-14` | 1.6 | over 9 | 1.5 |
| `random-13` | 1.9 | over 8 | over 8 |
| `random-2` | 9.9 | over 10 | over 8 |

The mends: an echo must lift its site above the mean, since one that fills its period is no different from the pool. A cohort too thin
to matter is not put to sleep. And those of one class who are answered in one tick make one cohort.

## A bump that never wore down

Where a flood holds a site just at its capacity for months, each small echo moves the share and makes a tick of 10 µs.
The benchmark showed `ttl-5m` at over 20 s, against 4.9 s at 76e6ec1. One bump came back unchanged in each of 17,000 periods, though a tenth of
it was dropped each time: in a long tick its mean delay was rounded to no seconds. Now those whose first try is dropped return a gap later (dc49b37),
and the bump wears down as it does when played. On a busy machine:

| Workload | Before | After |
|---|---|---|
| `ttl-5m` | 12.5 s, 724,000 rows of shares | 4.3 s, 51,000 rows |
| `random-2` | over 8 s | 2.5 s |
| `random-13` | over 8 s | 11 s, in 1.2 million ticks |

That mended only a bump whose mean delay was under half a second. Any other still moved as a whole, which the next section mends.

## Short ticks by the million

At 4024f06 the step had a median of 0.44 s on 50 random workloads, and no bound. Counting ticks and printing their causes showed four things.

- Each tick took a step for every class of each site that dropped anything: 750 of them in `random-21`, most with a handful of members.
- In `ttl-5m` a bump of 171 met a share of 19% in each period, moved by its mean delay, and came back whole.
- In `random-53` a class with a period of five seconds ended a tick with each of its rounds, though it moved no share.
- Most other slow workloads had nightly or weekly restarts. Without those, `random-34` took 9,500 ticks in place of 1.7 million.

| Design | Finding |
|---|---|
| Count only the random part of the load in the headroom that wakes a site | Up to a fifth fewer ticks. Kept (bddf01b). |
| **Small classes rest**, and bumps wear down in every short tick (bddf01b) | About twice as fast on one core, and ten times in the two workloads above, and fewer rows. It is a better constant, and no bound. |
| **Legs of 24 days, side by side** (d99ba9e) | The wait is that of a scout without the short cycles, and of one leg, if there are cores for all. On one core it takes 3% to 43% longer than one solver, in three workloads. |
| Coarser ticks once a budget is spent | Not built. A burst in one tick is either its mean, which was hopeful in 70 of 134 cases in a prototype, or its peak, whose median error was 660%. |
| Charge the sleepers' peak as a lasting load | Not built. A resolver that is pinned to its site would then fail all day for a burst of seconds. |

Ticks and rows do not depend on the machine. The seconds are processor time, in single runs on a busy machine, and the last column includes the solver without limits.

| Workload | Ticks at 4024f06 | At bddf01b | Rows at 4024f06 | Now | Seconds at 4024f06 | Now |
|---|--:|--:|--:|--:|--:|--:|
| `ttl-5m` | 540,000 | 33,000 | 51,000 | 9,500 | 4.9 | 0.5 |
| `random-13` | 1,214,000 | 294,000 | 273,000 | 116,000 | 18 | 4.8, in legs |
| `random-28` | 493,000 | 456,000 | 224,000 | 219,000 | 19 | 9.3, in legs |
| `random-34` | 1,685,000 | over 800,000 | 860,000 | 807,000 | 79 | 35, in legs |
| `random-53` | 371,000 | 59,000 | 26,000 | 17,000 | 48 | 4.4 |
| `random-109` | 74,000 | 45,000 | 22,000 | 13,000 | 4.3 | 1.5 |
| `random-145` | 126,000 | 79,000 | 46,000 | 34,000 | 5.2 | 4.0, in legs |

In 24 slow workloads the fetches that go unanswered stayed within 1.6% of those at 4024f06. In 13, legs dropped within 0.1% of what one solver does.
In `random-14`, `random-39`, `recurring` and `ttl-5m` no decision changed, and the resolvers that overload fails stayed within 1.2% wherever they are over a thousand.
Their seconds of failure moved by up to a quarter, in both directions. The lots had been drawn anew meanwhile, and the two causes were not told apart.

Legs were first made to agree within 3% on either side. That threw away 12 of 30 in `random-28`, where a fresh leg is 6% to 8% gloomier.
They may now be an eighth gloomier, and 1/64 more hopeful. None was then thrown away in 52 other workloads.

### What is still slow

There is no hard bound. On a leader with few cores the legs take their turns, and nothing divides the scout.
In `random-128` a nightly fleet meets a shortage of TCP in every period, and a month takes 200,000 ticks. In `random-53` and `random-138` single bursts take
some seconds of the scout. Solving legs on the workers was not built.

## Against playing every query

All 34 staged trials are within the tolerances that the old solver had. The starved site of BIND's probes went from 94% too gloomy to 56%,
and the three other starved sites without fixed pauses from as much as 10% too hopeful to 3% at most.

## Failures and wrong guesses

- Letting a share stay while it was within 2% saved rows, but a site that is a little short is reached from above. The share stuck too high, and the harm was 13% to 17% low.
- After a client of BIND had fetched the set, its next expiry was first taken to be as sharp as the first. That doubled the load of an echo. It is spread by the queue that it went through.
- Treating that expiry as a plain rate was 136% too gloomy, and as a race with one probe too many 30% too hopeful.
- A long tick offered the retries of all who were waiting at its start, though they were answered within seconds. Ticks now end when a seventh of them are gone.
- A class without a pause divided zero by zero, and the solver never left that second.
