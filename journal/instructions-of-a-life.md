# Why a resolver's life did not get twice as cheap

## Problem

Censuses, the cast and the verdicts are about 33 of `halvard`'s 55 core-seconds, and the aim was to halve them with every digest unchanged.
[An earlier look](quiet-life.md) had put a life's cost down to waits for memory. **That was wrong, and the aim was missed: they fell by 3%.**

Two builds took turns on one core of a crowded machine, on a sixth to a quarter of the shards, so ratios within 2% of 1 mean nothing.
Instructions were counted by Cachegrind, as the difference between one round and two. Every variant gave the same bytes.

## Roofline

A verdict of `halvard` is **68,000 instructions** and about 31,000 cycles, with everything warm. No function has 3% of them, and the
largest 150 have three quarters.

| Part | Share of the time |
|---|--:|
| Drawing, lining up and naming | 15% |
| Starting, up to the opening | 12% |
| The first coast, and its landing | 16% |
| Edges, skips and the rules, through the overload | 20% |
| The runner | 15% |
| Later coasts | 11% |
| Records, tallies and blocks | 8% |

Two experiments bound what any order or layout can gain.

- **Each resolver was played five times in a row.** With its data at hand and its branches known, a repeat cost 0.9 of the first.
- **A dozen were taken through each stage together,** so that the code stayed in the processor's cache. That cost 0.93 to 0.95.

So the processor is busy, and only fewer instructions help. Half of them would take a second, lean copy of starting, landing and the
account for plain resolvers. By the table that saves a quarter, since drawing, looking ahead, the runner and the odd kinds remain.

## What was kept

| Change | Commit | Gain by itself |
|---|---|---|
| A census's long series are sorted into epochs once | b28156a0 | The tally of `halvard`'s closer look: 0.51 to 0.34 core-seconds. Other tallies: 0.9 to 1.2 of what they were. These had 12 threads for a cell. |
| Caches in an array, kinds without a map, the last errand remembered, no names in a round for decisions | 2a0168d1 | 1,500 instructions |
| Edges are searched by their ends alone, and the next drop anywhere is remembered | 98b916e2 | 750 instructions |
| A wait keeps its regime and its key | 350d8a4c | `recurring`'s verdicts: 0.97 |

Together, in three turns, the censuses and the verdicts took 0.96, 0.98 and 0.97 for `halvard`, 0.97 to 0.98 without any limit on its
sites, and 0.97 to 0.98 for `random-307` at a fifth of its size.

## What was not

Ratios are of a round of `halvard`'s verdicts, unless another is named.

| Tried | Ratio | Why |
|---|--:|---|
| Eight players in lockstep | 0.94 | The best of these. It is 2% of a rehearsal, for a second way to drive a player. |
| A runner from the landing on, in place of edges and skips | 1.07 | It looks at the share of every fetch, and must be packed at each phase. |
| The same for the cast alone | 1.03 to 1.05 | |
| Coasting only where it skips 30 days, or two restarts | 0.99 | Racing on costs as much. |
| The legs that all share from an opening, copied | 0.99 | They are the cheap ones. |
| A table of each thread's latest edges and crossings | 1.00, and 1.03 in a census | It misses the cache as often as the automaton does. |
| Keeping the settings that the lineup has drawn | 1.00 | Reading them back costs as much as drawing them. |
| No lineup | 1.02, and up to 1.12 elsewhere | |
| Risks from the passages of others, or a record's bytes from the last one | No fewer instructions | Comparing two structs costs what it saves. |
| A new compiler's profile | 1.01 | Without any it is 1.04 to 1.07. |
| The tally: a loop without branches, or tiles of half the size | 1.0, and up to 1.4 | It waits for the tile's cells, or passes over each series more often. |
| The tally: 12 threads for a cell, not 4 (b28156a0) | Not timed on idle cores | It takes more memory, so it was taken out again. |

## What is left

| Lead | The most that it could gain |
|---|---|
| Coast through a change of keys while only other sites drop queries, as a runner does by its vouchers | 6% of `halvard`'s verdicts, measured by leaving that risk out, which is not exact |
| The play hands the verdicts each runner's failures and its last state | The runner's part of the verdicts: 15% of `halvard`'s, 35% of `echoing-storm`'s, and 84% of `recurring`'s. It must keep hundreds of spans for each resolver, and holds only in the troupe's process. |
| Further lotteries run the stock's runner, and recall whoever it shows never to fail | An estimate: 10 of 175 core-seconds at 2%. In the lottery with the most load, most runners meet a failure or an outage. |
| Clocks that are hours slow | Under 1% of the resolvers, and a tenth to a fifth of most random workloads' whole resolvers |

A worker with 8 cores takes 0.16 to 0.23 s for its 32 shards of a round. Here such a first range costs 1.5 core-seconds, and 0.8 when it is
repeated. Of the difference, 0.18 is the caches' histories and 0.17 the automaton.

## Wrong guesses

- That a life waits for memory, as its profile suggests: samples gather on first reads, but removing one moves them to the next.
- That a runner is cheaper than edges and skips wherever both can be used.
- That later censuses could skip most settings by a shard's loudest resolver. A closer look would still draw a third of them.
