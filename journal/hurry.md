# Coasting near a signature's end

## Problem

`expired-copies` cost about 1,200 core-seconds, for a target of 100. We timed every 300th resolver by group, program and number of
failures. Two thirds of the time went to resolvers that hardly ever fail. Their signatures have less than a TTL left in each signing
cycle, so [their own clocks set their timers](signature-ends.md), and they had no class.

## Options

| Option | Result |
|---|---|
| **A stand-in that plays as if accepted signatures lasted.** Nobody follows its edges, but they bound the timers, which is all that a lull needs. | Built in 19feaaf4 |
| A stand-in for each range of what is left | Not built. It needs ranges of the cache's TTL too, and dates that age within a lull. |
| Proofs that a fetch changes only timers, to skip to the last restart | Not built. A quarter to a half of a plan lies between a restart and the next change of keys. |
| Playing only the half of a fetch that sets timers | It gained 8% when it was tried before. |

Such a resolver lands by taking a start's edge, and then the rules restart it in the same second. That must leave nothing of the
stand-in's times, so it lands only at a start that validates, and never right before a mend.

## What each change gained

Two builds without a compiler's profile ran at once on one core, on a part of the shards, unless the row says otherwise. Each figure is one
ratio of processor time. Records and tallies kept their hash.

| Change | Ratio |
|---|---|
| Hurried resolvers coast (19feaaf4) | `expired-copies` 0.68; `bad-clocks` 1.03; `short-signatures` 0.39, in separate runs |
| A drifting clock that is far off is classed like a steady one. `bad-clocks` had 1,213 classes, and most learned edges in vain. | `bad-clocks` 0.85; five random workloads 1.00 |
| A resolver that may ask any site has no event at the edges of one site's TCP outage (84b3972b) | Six random workloads: 0.56 to 0.81 |

The third only takes back what the rule for denials without TCP (04094d87) had cost. No test saw that a plan with such outages had become up
to 1.85 times as dear. Timing random workloads beside an older build did.

## What failed

| Attempt | Ratio |
|---|---|
| One allocation for a new list of edges, not two | 0.99 to 1.02, on ten shards |
| One Player for all caches | 0.96 to 1.05, on five shards |
| An eighth as many collections | 0.99 for whole rehearsals, and 0.93 to 0.99 for a few shards |
| Classes for narrow paths that send cookies | 1.00 |
| A compiler's profile that also has these workloads | 0.99 to 1.00 |

## Whole rehearsals

These are core-seconds of `rehearse --json` with ample capacity, without a cluster and with `GOMAXPROCS=1`. Both builds ran at once on one core
of a very busy machine, once each but for `halvard`. The random workloads were first used here.

| Workload | 2ef3e40e | e7a06abc | Share |
|---|--:|--:|--:|
| `short-signatures` | 289 | 17.3 | 0.06 |
| `expired-copies` | Stopped at 1,218 | 701 | Under 0.58 |
| `bad-clocks` | 184 | 155 | 0.84 |
| `lossy-chain` | 168 | 150 | 0.90 |
| `halvard` | 16.4, 17.6, 16.9 | 11.1, 12.6, 11.5 | 0.69 |
| `nightly` | 13.8 | 6.3 | 0.46 |
| `daily-restarts` | 19.2 | 10.2 | 0.53 |
| `giant-caches` | 26.8 | 18.0 | 0.67 |
| `ttl-5m` | 19.2 | 13.5 | 0.70 |
| `many-steps` | 72.4 | 57.4 | 0.79 |
| `random-1301` to `random-1324`: the median | 32.7 | 24.3 | 0.74 |
| The dearest of those | 175 | 44.3 | |

The share of a single random workload is from 0.25 to 0.97, with a median of 0.65.

## Roofline

| Miss | What is left |
|---|---|
| `expired-copies`, 701 for 100 | About 330,000 clients of a few caches fail or are in doubt in each of 365 cycles. Each has 800 to 6,000 events, since its own clock or timer dates each failure. That is 0.8 billion events at 0.5 µs, where the target allows 0.12. |
| `bad-clocks`, 155 | 950,000 resolvers have 140 to 500 events each, and nine events in ten lie in a life with a failure. No line has 2% of the profile. |
| `lossy-chain`, 150 | Most of the time goes to 2,000 resolvers that lose over 90% of their packets. Each fails about 30,000 times, at six or seven events of 0.23 µs, which is the speed of the bare rules. |
| `many-steps`, 0.79 for 0.5 | A healthy resolver has 80 legs and no event. Drawing, records and the census are 0.3 of the time. Loss gives some resolvers a draw at each change of pace, which ends their lulls. |
| `halvard`, `ttl-5m`, random workloads | As [before](slow-tail.md#roofline) |
| Many workers, 2.4 times for 1.3 | The verdicts of `halvard` cost 32 core-seconds in new processes of three shards each, and 13 in those of 125. Each pays about 65 ms: half for caches, and a quarter for learning. In twelve random workloads, the slowest such process took 0.1 to 0.6 s. |

## Not tried

Clients of a dnsmasq cache have almost no edges or lulls, since their queries reach the root by that cache's route. In plans of 330 days, each
cost 140 µs to 1.4 ms. Coasting would need the root's risks for every passage.
