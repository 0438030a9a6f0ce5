# Ranking owners where nearly all fail

**Problem.** After an early switch, 1.94 of 2 million rows fail, with 49,000 owners. The console's Owners took 1.24 to 1.67 s on 32 cores, and Compare 1.01 to 1.05, against a target of 1. A profile of `owners` had 10.6 processor seconds. Counting by owner was 2.3 of them, in 16 lanes for which everything else waited.

## What each change gained

These are from single profiles on three cores of a busy machine, so they show only rough sizes.

| Change | Its part before | After |
|---|--:|--:|
| A resolver travels as a small record, and only those that are shown are put into words | 2.3 | 1.5 |
| Each shard sorts those by lane, an owner is a 128-bit hash, and 64 lanes count 96 shards at a time | 1.5 | 0.55 |
| A cache's client binds seven fields, and the failing caches need no second listing | 2.0 | 0.8 |
| A block's records are read by their known heads | 1.0 | 0.55 |
| Collecting garbage, with half as much allocated | 1.5 | 0.2 |

Not timed alone, since three cores cannot show them: the coordinator hashes and compresses a phase on several cores, the inventory is fetched while the blocks are, the last sorts are parallel, and Compare opens both runs at once.

The first request of a page, alternated three times against one cluster on those three cores:

| Seconds | Wait before | After | The console's processor time before | After |
|---|---|---|---|---|
| Owners | 3.7, 4.1, 3.1 | 2.2, 1.8, 1.8 | 8.0, 8.7, 6.7 | 4.3, 3.5, 3.4 |
| Compare | 2.0, 2.1, 2.1 | 1.6, 1.5, 1.8 | 3.2, 3.3, 3.6 | 2.5, 2.4, 2.7 |

The pages and the commands' JSON are the same byte for byte. About 0.7 s of each wait is the blocks' way from the workers through two coordinators and a replica.

## Wrong guesses

- **More lanes were not enough.** A lane then read one record in 64 of a shard, and each was a miss of the cache. They had to be put side by side.
- **Sharing open chunks between whole shards,** as listings do, spares a worker about a third of its unpacking. In three alternated rehearsals of the 2 million rows, the worker took 17.7 to 18.6 s without it and 18.0 to 18.3 with it, so it was left out.
- **Reading the file has no large part left.** Of the command's 8 to 9 s, parsing is 4.5, packing 2, checking 1.2 and merging 0.9. Smaller rows and a quicker test for headings were lost in the noise. The replica repeats the check, but only the command's own can refuse bad input before anything is sent.
