# The slow tail without overload

## Problem

After [the dear kinds](dear-kinds.md), the verdicts of `random-301` to `random-400` still ran from a third of the median to seven times it.
We timed the twelve dearest by group and kind, and traced single resolvers. Five causes showed.

| Cause | Seeds |
|---|---|
| A Knot cache without the new key offers each replaced set. That filled the automaton, so even other groups lost their edges. | 305, 386 |
| Routers whose clock is set after each start | 364, 348, 347 |
| Routers with two caches, and a site that freezes | 354, 368 |
| An emergency, after which each BIND starts its hold-down again every month | 397, 387 |
| Slow clocks and narrow paths, with daily signing or monthly rolls | 334, 331, 326 |

The first three were mended.

## What each change gained

Two builds without a compiler's profile ran at once on one core of a busy machine, on a half to a three-hundredth of the shards. Each
figure is one ratio of processor time, and repeats within about 1%. The records and tallies kept their hash.

| Change | Commit | Ratio |
|---|---|---|
| A view names an offered set by its keys, and its dates count towards the ranges; a leaf lists no choice | 12ae1e51 | 305 and 386: 0.84; 368: 0.74; 354: 0.87 |
| A forwarder that knows no sites yet does not allow for a freeze | 12ae1e51 | 354: from 74 core-seconds to 52, in separate runs |
| A start with a clock that is far behind has an edge, and so has a date that passes | 44456aa2 | 364: 0.47; 348: 0.69; 310: 0.84 |
| The last class is kept, the signer's sets are indexed, and a phase that validates is not searched for failures | a31c4d83 | Eight workloads: 0.96 to 0.99 |
| A State does not hold whether there are offers to weigh | cfedaac5 | Four workloads: 0.99 |
| A mended resolver remembers only what its own mends need | 540ae611 | `remedy`'s option for the example: 0.94 |
| It coasts right up to a mend that restarts it | 540ae611 | The same: 0.95 |
| No lull is sought for a clock that is set after each start | 4e7e4a8c | 364: 0.90; 348 and 310: 0.95 |
| Fewer copies of a cache's reply | 4e7e4a8c | `lossy-chain` 0.96, `bad-clocks` 0.97, `expired-copies` 0.95 |

These are whole rehearsals, in core-seconds, each pair once on one core. Each build had its own compiler's profile. All digests were equal.

| Workload | 24cb402f | 4e7e4a8c |
|---|--:|--:|
| `random-364` | 92 | 31 |
| `random-348` | 63 | 33 |
| `random-354` | 51 | 31 |
| `random-305` | 130 | 98 |
| `random-368` | 30 | 24 |
| `random-386` | 80 | 66 |
| `lossy-chain` | 146 | 139 |
| `bad-clocks` | 182 | 186 |

**Ordinary workloads gained nothing:** `halvard`, 301, 302 and 314 came to 0.99 or 1.00. We did not find out whether the compiler's profile
had already made the small gains, or other changes took them back. So [the median](past-figures.md#more-with-ample-capacity) still misses its target.

## What failed

| Attempt | Result |
|---|---|
| After landing, pass over the notices that the legs show to be idle (e74db42a) | 386: 0.91; 305: 0.96; two others 0.98. Not worth 70 lines. |
| Huge pages for the heap | 0.95 to 1.00 |
| Take shards in order, so that a thread stays with one group | 0.99 |
| Keep a shard's equal records once | 1.00, even for `many-steps` |
| Draw a whole shard once, and play from that | 1.02 to 1.11 |
| Then line up by outages and installs too | 1.00 |
| Ten more edits against copies and searches | 1.00 |

We had guessed that a flat profile meant waiting for memory. The second to fourth attempts say that it does not.

## Roofline

| Miss | What is left | Why the target is out of reach |
|---|---|---|
| `halvard`, 0.70 for 0.5 | Half is simulation. Drawing, the census, tallies and blocks are the rest. | The simulation would have to cost 0.4 of what it does. A healthy resolver has no event left, only 14 to 23 legs. |
| The random median, 0.70 for 0.5 | Two thirds is simulation. Of that, routers take a quarter, and ordinary resolvers, narrow paths and wrong clocks a sixth each. | The routers and one more of those would have to cost nothing. |
| A sweep, 1.5 times for 2 | It follows `halvard`. | |
| `bad-clocks`, `lossy-chain`, `expired-copies` | 290, 500 and 2,300 million events, each by a resolver's own clock or draw | 100 core-seconds allow 0.34, 0.20 and 0.04 µs for each. An event takes 0.3 to 0.6 by the rules, and about 0.2 by an edge. |
| 300 workers, 1.9 to 2.7 times 8, for 1.3 | Of 26 core-seconds, 8 replay caches and 3.6 learn edges. That is 50 ms for each worker. | The target leaves 3.5 for both, so workers would have to exchange them. |
| `remedy`, 565 core-seconds | Twenty rehearsals without drops, at about 17 each, and one played `go` | On 32 busy cores that is 18 s. Its wait there was not measured. |

## Not tried

Each would gain 2 to 4% of a random workload, by its profile, and add 25 to 50 lines.

- Sharing the legs of a hold-down between resolvers that have no event of their own in it.
- Passing over a healthy resolver's outages without legs.
- An edge for a fetch whose first tries lose their fragments.
