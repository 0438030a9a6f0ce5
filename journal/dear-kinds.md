# The dear kinds of resolver

## Problem

After [coasting](coasting.md), three random workloads with ample capacity cost 0.72 to 1.06 of what they did at 2ef3e40e. The target
was half. We timed `Play` by group and kind in `random-301` to `random-350`, traced single resolvers, and counted why each coast ended.

The machine was busy, and one figure varied by a fifth from run to run. So where the table has a bare ratio, two builds ran at once on the
same core, which made their ratio steady within about 1%. Figures are for the verdicts of a quarter to a twentieth of the shards,
scaled to the whole. That overstates the warm-up. The records and tallies of each such part kept their hash.

## What each change gained

| Change | Commit | Workload | Core-seconds, or the ratio |
|---|---|---|---|
| A freeze lengthens the search for old zone data only if all of a resolver's sites are ever frozen | cac04831 | `random-349` | 296 to 44 |
| An edge may hold for the very sets of the caches, where no ranges fit | dc9573d9 | `random-309`, the routers | 17 to 2 |
| Clocks that accept all sets, or none, share a class; a cache without a set fits any ranges; the next risk is shared | dc9573d9 | `random-308` to `random-325`, the mean of `Play` | About 20 to 16, on a quieter machine |
| An edge that leaves an event to the rules depends only on what came before that | dc9573d9 | `random-312`, ordinary enterprises | 17 to 10 |
| The lengths of outages are drawn in one loop | 878903e5 | `random-322`, which has laptops; four without | 0.94; 1.01 |
| Brief lulls are joined | 6559b44a | Three with many sites and steps | 0.98 |
| A finer line-up, and a cache's answer copied once | 4b3016c3 | Ten workloads | 0.94 to 1.03 |
| A fork lasts while it is the same for one home, and replaces those that it spans | 4b3016c3 | `random-331`, resolvers without TCP | 9.6 to 5.5 |
| The proofs of two states are kept | 35573746 | Slow clocks in three workloads; `bad-clocks` | 11 to 11, 23 to 21, 5.2 to 5.4; 193 to 177 |
| A lull spans an outage of the home site | 87157181 | Ten workloads with outages | 0.79 to 0.95 |

The second was a fault. An event that compared a cache's copy with an older offer had empty ranges, so its edge never held. Each
attempt counted as a lesson, and after 2,048 nothing more was learned for the commonest shape.

[past-figures](past-figures.md#more-with-ample-capacity) has the result. The tail is gone: the dearest of 49 unseen workloads took
46 core-seconds, and 150 at 2ef3e40e. **The median is at 0.70, and misses the target.** So does `halvard`, which none of this helps.

## What failed

| Attempt | Result |
|---|---|
| Orbits: pass over whole signing cycles once a resolver's state and timers repeat (0a10c9ff) | Knot took half the steps, and BIND at most a tenth fewer. Most timers drift against the cycle. Five workloads gained 0 to 2%, for 150 lines. |
| A search among edges without branches | No gain. |
| No line-up without overload | 4 to 8% dearer. |
| A line-up by home site too | 2 to 6% dearer, since it splits the kinds. |
| No walk for a resolver that has a class, or no limit to its misses | From 2% cheaper to 4% dearer. |

We had taken the number of legs for the cost of an ordinary resolver. Joining the brief ones gained only 2%.

## Roofline

These parts of a middling random workload are the same for any design that draws and judges each resolver.

| Part | Share of the rehearsal |
|---|--:|
| Drawing, with up to 300 outages a resolver | 14 to 23% |
| The census | 7 to 13% |
| Records, tallies, blocks and their hashes | 12 to 14% |

So the floor is about 0.3 of 2ef3e40e, and the target needs the simulation itself at half of what it is. Its profile is flat: no line has
over 3%. An event costs about 0.3 µs by the rules, and not much less by an edge, so only fewer events help.

| What is left | Mean core-seconds | Why |
|---|--:|---|
| Ordinary resolvers | About 8 | 1.5 to 5 µs each, for the start and 15 to 30 legs. A first date after the origin doubles the start. |
| Slow clocks | 2.1 | Three to seven events in each signing cycle, and each failure is in the record. |
| Clocks that are set after each start | 1.8 | Five events for each restart. |
| Narrow paths | About 1.2 | They fail and recover at each roll of the ZSK. |

| Target of 100 core-seconds | Events | At 0.3 µs |
|---|--:|--:|
| `bad-clocks` | 290 million | 87 |
| `lossy-chain` | 500 million | 150 |
| `expired-copies` | 2,300 million | 700 |

As 300 workers, the verdicts of `halvard` cost 2.65 times what they do as 8. Of the 17 core-seconds more, 8 replay caches, 3.5 learn edges,
and 1 builds the job. Most of the rest is probably members before a quorum. With free caches it would still be 1.8 times, so 1.3 needs workers to
send each other their histories and edges. That was not built.

## Not tried

- A loss of 2% gives Unbound three chances in a billion to lose a fetch. That draw ends its lulls at each change of pace, and keeps it
  from coasting through its prelude. Drawing beforehand who is ever hit would avoid that, but changes the model.
- A Knot cache that cannot validate offers each replaced set, so its clients get two notices in each signing cycle. That keeps
  `random-305` at about 120 core-seconds.
