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

## On many cores

After all that, Owners took 0.96 to 1.06 s on 32 cores, and about as long on six. Timers showed a chain, whose parts on six busy cores were:

| Stage | Seconds |
|---|--:|
| Connecting, and reading the report | 0.04 |
| Opening the run | 0.05 |
| Fetching the blocks | 0.33 |
| Going through the shards, which stopped eleven times for the lanes | 0.83 |
| The caches' owners, sorting and drawing | 0.11 |

A trace showed no lock that many wait for. The kernel had a quarter of the samples, mostly for about 200,000 page faults.

Each row below adds to the one before. The figures are from nine alternated first requests, with the console and its cluster on 23 cores of a machine that other work kept about half busy.

| Change | Owners, median and range | Mean peak, MiB | Compare | Mean peak, MiB |
|---|---|--:|---|--:|
| Before (197e474b) | 0.95, 0.65 to 1.05 | 798 | 0.77, 0.63 to 0.84 | 662 |
| The lanes count 48 shards while up to 64 more are read | 0.87, 0.66 to 1.13 | 809 | 0.75, 0.60 to 0.88 | 687 |
| A listed shard has no recipes, which took 140 bytes a row | 0.87, 0.69 to 1.04 | 674 | | |
| A shard's failing caches are read once, and only those are kept | 0.90, 0.63 to 1.00 | 614 | | |
| The blocks are fetched, and the templates parsed, while the runs are opened | 0.86, 0.59 to 0.96 | 621 | 0.69, 0.56 to 0.92 | 508 |

Together they took about 0.08 s off each median, where 0.25 was the aim. The runs spread more widely than that, so only the gain in memory is certain. Processor time stayed at about 5.5 and 3.8 s. The pages and the commands' JSON are the same byte for byte.

In one timed request of 0.77 s, the last block came at 0.29. The shards then took 0.42, and kept only ten cores busy. The reason for that was not found.

| Tried and left out | Result |
|---|---|
| Fewer collections | Fresh memory costs what they do. On six cores `GOGC=400` took 1.20 to 1.41 s and `GOGC=off` 1.08 to 1.16, against 0.92 to 1.29. |
| Huge pages for the console's first gigabyte | They leave 8,000 faults. Owners took 0.87 s against 0.86, and Compare 0.61 against 0.69. Their first touch is erratic: 0.5 to 1.7 s in the kernel, against 0.7 to 0.8. |
