# Three failures on a crowded machine

Each had been seen once, and none had left its logs. No test or limit was changed for them.

## `TestFreezesKeepToTheBudget/cached`

A worker held 81 MiB of a budget of 64, where the test allows 80. The load was 130 on 32 cores. At a load of 90 to 250, six runs passed, with peaks of 70 to 77 MiB.

**Cause.** The guard takes two collections to confirm that over 51 MiB are in use, and the work goes on meanwhile. On the crowded machine each took up to a second, and the live heap mostly grew by 2 to 8 MiB before the work was interrupted. It reached 66 MiB, and the process holds about 7 more.

| Five calm rehearsals side by side, at a load of 250 | A worker's median peak | The highest of each rehearsal |
|---|--:|---|
| As it is | 65 MiB | 71, 67, 75, 75, 67 |
| Without the first collection | 62 MiB | 64, 66, 66, 72, 68 |

**That was not taken.** It gains 3 MiB and bounds nothing. It would also blame a run sooner for a brief peak, and empty the caches on a stale figure. A bound needs work that waits while the guard looks.

## `TestRecovery`

24 runs passed at a load of up to 250. Then two copies of the test shared two of that machine's cores with a third test, and three of eight runs failed. All three had five replicas, and failed after the recovery, since no step was acknowledged in twelve schedules. No record had a violation. That is the [known want of progress](schedules-at-a-distance.md) of a starved cluster whose replicas keep restarting. Whether the first failure was the same is not known.

## A rehearsal that never advanced

A script started three replicas, a coordinator and a worker, and its first rehearsal made no progress. 218 repeats, six at a time on two crowded cores, all ended within 14 s.

The script draws free ports, releases them, and waits only for the replicas to be healthy. With the coordinator's port taken by an outgoing connection in between, the coordinator exits with "address already in use", and the command says that the report is not advancing. That fits what was seen, but does not prove it. No hang was found.
