# The costs around a resolver

Playing resolvers was five sixths of a rehearsal. Once that was to be halved, the rest mattered: drawing, tallies,
the check of the load, and reading an inventory. We profiled whole commands on `halvard`, `recurring`, `early-switch`,
`capacity-hundredth`, `six-years`, a million rows and eight of the first twenty random cases, and took the largest first.

The machine was shared, so single figures vary by a third. Builds ran side by side where a ratio is given.
Cases marked † are at a tenth of their size. None of these changes moved a digest.

| Cost | Design | Before | After |
|---|---|---|---|
| Tallies | A start or end of a failure is one word, and not 40 bytes (2b4d6cb) | 12 core-seconds of `early-switch`† | 6.5 |
| The census | Schedules are drawn only for resolvers that are counted (28201c7) | 1.2 core-seconds of `halvard` | 1.0, and 0.6 with the smaller sample |
| Reading a million rows | Text is laid out in the order of the ids, rows are sorted as words, and a repeated cell is encoded once (a903423) | 7.5 core-seconds | 4.7 |
| Loading their shards | A shard is bound from its chunks, without being encoded again (a903423) | 1.1 s | 0.9 s |
| Checking them | Once against the plan, and not first without it (01bcc4c) | Three passes with the service's | Two |
| The check of the load | Slices of 32 seconds, and seasons in parallel (a67e0e4, eafd467) | `halvard` 0.9 s, `early-switch`† 4.4 s, on three cores | 0.2 s and 0.9 s |
| A second's shares | A bit for each second of a burst, and a table of the chance of a try elsewhere (fd48d7c) | `Shares.At`: 13% of `recurring`† | 6% |

## The check of the load

We expected drawing and hashing to lead. The largest cost was the check, which the leader runs alone after the last
verdict. Wherever a quick bound failed, it went through every second of 18 hours for each length of window.
Counting showed that such a stretch holds about 2,000 counted fetches in 60,000 seconds.

| Option | Why, or why not |
|---|---|
| Visit only the windows that hold a fetch | About a third of the cost (estimated), and it needs the fetches in order. Not built. |
| A tighter bound for the whole stretch | One doubtful second would still cost all of them. Not built. |
| Add up slices for the long windows, and bound the short ones in each pair of slices | Chosen. Only doubtful pairs are unrolled. |

The findings were the same on 28 workloads. Where short TTLs fill most seconds, it gains little or nothing:
`random-2`† went from 2.0 s to 1.6 s, and `random-6`† from 0.3 s to 0.45 s, while `random-8`† fell from 16 s to 1.9 s.

## What did not help

- A hash table of our own for the census's levels (75beae7) saved cache misses and spent as much on fresh memory:
  6.0 core-seconds against 6.5 on `six-years`†. That case has too many distinct levels, whatever holds them.
- The first version of the new reader allocated more than the old one, and gained only a tenth. Reusing each core's buffers gave the rest.
- Drawing is 5% of `halvard`, spread over many small calls. Constant fields are a fifth of that, so we did not precompute them by group.
- Encoding, hashing and writing blocks are about 1%, and garbage collection another.

## What is left

An inventory takes longer to save than to rehearse. Of 2.1 s for a million rows on 32 cores, 0.5 s went to reading and
0.5 s to five replicas on one disk, each of which writes a chunk twice. Tallies are still 7% of a case in lasting overload.
