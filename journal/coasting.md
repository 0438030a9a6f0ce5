# Coasting from the origin to the end

## Problem

The target was half of 2ef3e40e's processor time for each workload. With [the past simulated](origin.md), the verdicts of `halvard`
alone took as long as the whole rehearsal had. A healthy resolver played a prelude of two or three events, which was 15% of the
time, and five to nine more steps. No record depended on any of them.

All figures here are core-seconds for 2 million resolvers with ample capacity. The machine had 32 cores and a load of 60 to 200,
which adds about a third, so builds ran side by side. Figures for one change are of the verdicts alone, from one run on a part of
the shards. Trust the ratios.

## Roofline

A resolver must be drawn, given a record for each phase, tallied and hashed. For `halvard` those took 40% of 20.8 core-seconds
after the first two changes below, so about 8 is the floor of this design. The census adds about 4.

## What each change gained

| Change | Workload | Before | After |
|---|---|--:|--:|
| Outages, installs and the ends of hold-downs are turns between lulls, and a prelude is a lull too | `halvard` | 32.3 | 30.1 |
| Blame forgets keys of which it can never be asked | `halvard` | 30.1 | 22.5 |
| Both | `giant-caches` | 64 | 35 |
| A phase may end in a lull whose members differ only in blame | `many-steps` | 144 | 143 |
| An edge forks where the home site matters, and blocked fetches have edges | `many-steps` | 143 | 100 |
| | `halvard` | 17.8 | 19.1 |
| Fewer look-ups for each resolver, and 64 MiB for the automaton | `halvard` | 19.6 | 18.0 |
| Spot checks of a series against short signatures, and classes for programs whose `max_ttl` spares them | `short-signatures` | 1,023 | 119 |
| | `bad-clocks` | 323 | 349 |
| A forwarder follows its cache's TTL in longer runs | `giant-caches` | 45.7 | 42.7 |
| A class learns after 32 members, not 128 | `halvard` as 300 workers | 63 | 56 |
| | `giant-caches` as 300 workers | 153 | 120 |
| A Wire is told of uneventful lives as series | `nightly`, the workers' census | 10.0 | 2.5 |
| | Its megabytes to the leader | 148 | 20 |

The first change gained almost nothing alone. Tracing single resolvers showed why: a resolver that fetched while the sites
disagreed remembered that it had "missed" a revoked key, so two members never merged again. The fourth likewise waited for the fifth,
since `many-steps` changes its TTL in each hold-down.

## What failed

- Playing like resolvers together costs a second draw, or 5%. Leaving it out gained 3% on `halvard` and lost 7% on `giant-caches`.
- A quorum of 8 was no better than 32.
- Telling lives roughly made the sampled load depend on what the automaton had learned. [The census](census.md) now learns at once.
- The comparison with the plain scheduler found three faults. A spot check was applied to several fetches that repeat as one.
  A fork went by the home site, although a late reply may come from any. And a phase that ends at the first date took its record
  from any member of a lull. That one showed once in 6,000 cases, and has a test of its own.

## Whole rehearsals

These are of `rehearse --json` on two threads, with a new profile for the compiler. Only `halvard` ran three times. The census
still had a grain for each site.

| Workload | 2ef3e40e | Now | Share |
|---|--:|--:|--:|
| `halvard` | 33.8, 36.3, 33.6 | 21.7, 24.0, 22.5 | 0.66 |
| `nightly` | 29.3 | 13.1 | 0.45 |
| `nightly-5m` | 29.5 | 15.9 | 0.54 |
| `daily-restarts` | 41.1 | 24.9 | 0.60 |
| `giant-caches` | 53.2 | 35.7 | 0.67 |
| `many-steps` | 139 | 103 | 0.74 |
| `ttl-5m` | 40.9 | 31.0 | 0.76 |
| The inventory, from its file | 69.4 | 57.0 | 0.82 |
| `short-signatures`, on three threads | About 320, on an earlier day | 82 | |
| `random-901` to `random-903`, first used here | 64.9, 63.2, 42.7 | 68.8, 66.4, 30.7 | 1.06, 1.05, 0.72 |

## Why the rest was missed

| Workload | What is left |
|---|---|
| `halvard` | The profile is flat. The 2% of resolvers without TCP fail at each ZSK roll, and take about a seventh of the simulation. |
| The inventory | Reading, packing and checking the file, and loading its shards, take about half. A resolver has no shape until it is observed, which costs half of them 9 µs more. |
| Random workloads | In `random-901`, the 1% whose clocks are hours or days off take over a quarter of the simulation. |
| `lossy-chain` | About 300 steps a resolver. Each run of losses is a draw of its own, and ends any lull. |
| `bad-clocks`, `expired-copies` | Hundreds of events a resolver, each by its own clock. Spot checks do not help where the fetches do fall into the bad time. |
| 300 workers | Each pays about 0.13 core-seconds before it is warm: for caches, for classes without a quorum, and for learning. That made the verdicts 3.1 times as dear as on one worker, since the rest had shrunk. |
