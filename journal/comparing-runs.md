# Comparing two runs by id

**Problem.** `diff` must pair 2 million resolvers by id in every phase, without holding their ids or records in memory.

| Design | Wall | CPU | Peak memory |
|---|---|---|---|
| Phase by phase: map indexes once, then hold two bytes a resolver of the earlier run ("Add the operator's commands, exports, analyses and sweeps", 28917df) | 24.2 s | 115 s | 209 MB |
| Shard by shard through all phases, with loaded shards shared ("Compare runs shard by shard through all phases", e9431ec) | 1.4 s | 4.6 s | 321 MB |

One run each, embedded, on 8 cores of a busy machine: two inventories of 2 million rows, with 40,000 added, 40,000
retired, and 360,000 changed in each of four of six phases.

**The wrong guess.** The first design took a shard to be free, as a generated one is, and was tried only on generated
groups, where it took 2 s. An inventory's shard is a chunk that must be fetched and decoded. That happened several times
for each phase, and once more for every id that had to be looked up.

**Choice.** Populations are sorted, so the match for one shard lies in one or two shards of the other run, and each is
visited once. The roster remembers loaded shards by weak pointers: a reader that holds a shard gets it again for nothing,
and a worker with many jobs keeps none alive, which a cache of fixed size would. The same change took the CPU time of `owners` on that
inventory from 8.0 s to 2.1 s.
