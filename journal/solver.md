# A solver whose echoes sleep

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

## What is still slow

Where a flood holds a site just at its capacity for months, each small echo moves the share and makes a tick of 10 µs.
The benchmark showed `ttl-5m` at over 20 s, against 4.9 s at 76e6ec1. One bump came back unchanged in each of 17,000 periods, though a tenth of
it was dropped each time: in a long tick its mean delay was rounded to no seconds. Now those whose first try is dropped return a gap later (dc49b37),
and the bump wears down as it does when played. On a busy machine:

| Workload | Before | After |
|---|---|---|
| `ttl-5m` | 12.5 s, 724,000 rows of shares | 4.3 s, 51,000 rows |
| `random-2` | over 8 s | 2.5 s |
| `random-13` | over 8 s | 11 s, in 1.2 million ticks |

A bump that has worn down to just under the capacity stays awake, which is most of what is left of `ttl-5m`.
Solving slices of time on the workers was not built.

## Against playing every query

All 34 staged trials are within the tolerances that the old solver had. The starved site of BIND's probes went from 94% too gloomy to 56%,
and the three other starved sites without fixed pauses from as much as 10% too hopeful to 3% at most.

## Failures and wrong guesses

- Letting a share stay while it was within 2% saved rows, but a site that is a little short is reached from above. The share stuck too high, and the harm was 13% to 17% low.
- After a client of BIND had fetched the set, its next expiry was first taken to be as sharp as the first. That doubled the load of an echo. It is spread by the queue that it went through.
- Treating that expiry as a plain rate was 136% too gloomy, and as a race with one probe too many 30% too hopeful.
- A long tick offered the retries of all who were waiting at its start, though they were answered within seconds. Ticks now end when a seventh of them are gone.
- A class without a pause divided zero by zero, and the solver never left that second.
