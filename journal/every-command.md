# Timing every command, route and page

**Problem.** Compare took up to 1.01 s on 32 cores, and readers had been timed only on runs in which few fail, with one population and no played shortage.

A cell is the wait in seconds, and then the processor seconds of all processes. Three replicas, two coordinators, two workers and the command shared four cores of a machine with a load of 50 to 70, which moves a single figure by a third. The rows are made like those of `bench/fleet`, by another generator. "Played" is the README's example. Each is one run, and the large ones are from before the changes below.

| Work | 2,000 rows | 2 million rows | 2 million, played |
|---|--:|--:|--:|
| `report` | 0.11 / 0.1 | 0.04 / 0.1 | 0.05 / 0.1 |
| `report --html` | 0.27 / 0.3 | 0.85 / 2.5 | 0.60 / 1.8 |
| `explain` | 0.06 / 0.1 | 0.06 / 0.1 | 0.05 / 0.1 |
| `owners` | 0.14 / 0.2 | 0.87 / 2.7 | 0.54 / 1.7 |
| `owners`, after an early switch | 0.12 / 0.1 | 1.36 / 4.1 | 1.10 / 3.2 |
| The same with `--json` | 0.18 / 0.2 | 2.45 / 5.7 | 1.91 / 4.6 |
| `owners -o` | 0.25 / 0.2 | 0.95 / 2.9 | 0.62 / 1.8 |
| `owners --letters` | 0.15 / 0.1 | 2.76 / 8.3 | 6.11 / 14.4 |
| `diff` | 0.11 / 0.1 | 1.37 / 4.2 | 0.73 / 2.4 |
| `diff -o` | 0.17 / 0.2 | 1.35 / 4.3 | 2.77 / 9.3 |
| `verdicts --owner` | 0.12 / 0.1 | 0.89 / 2.8 | 0.48 / 1.5 |
| `verdicts`, one phase's failures | 0.14 / 0.1 | 0.76 / 2.2 | 0.16 / 0.4 |
| `verdicts`, one phase as CSV | 0.16 / 0.1 | 1.48 / 4.9 | 0.86 / 2.9 |
| As JSON Lines | 0.11 / 0.1 | 2.27 / 6.7 | 1.67 / 4.7 |
| As Parquet | 0.12 / 0.1 | 1.91 / 6.5 | 1.29 / 4.4 |
| `journal --export` | 0.12 / 0.1 | 0.55 / 1.5 | 0.05 / 0.1 |
| `journal --verify` | 0.05 / 0.0 | 0.11 / 0.2 | 0.02 / 0.0 |
| HTTP `report` | 0.03 / 0.0 | 0.03 / 0.0 | 0.03 / 0.0 |
| HTTP `explain` | 0.04 / 0.0 | 0.02 / 0.0 | 0.03 / 0.1 |
| HTTP `owners` | 0.07 / 0.1 | 1.19 / 3.3 | 0.51 / 1.5 |
| HTTP `diff` | 0.04 / 0.0 | 0.58 / 1.9 | 0.52 / 1.7 |
| HTTP `cutoffs` | 0.06 / 0.0 | 0.03 / 0.0 | 0.02 / 0.0 |
| A resolver's page | 0.11 / 0.1 | 0.07 / 0.1 | 0.08 / 0.2 |
| Overview | 0.14 / 0.1 | 0.09 / 0.2 | 0.11 / 0.2 |
| Overview of one phase | 0.19 / 0.1 | 0.07 / 0.1 | 0.08 / 0.1 |
| What if | 0.07 / 0.1 | 0.05 / 0.1 | 0.07 / 0.1 |
| The brief | 0.12 / 0.1 | 0.07 / 0.1 | 0.06 / 0.1 |
| Owners | 0.18 / 0.2 | 1.02 / 3.3 | 0.61 / 1.9 |
| Resolvers | 0.17 / 0.2 | 0.85 / 2.6 | 0.40 / 1.2 |
| Resolvers, searched | 0.18 / 0.2 | 0.80 / 2.5 | 0.56 / 1.8 |
| Compare | 0.30 / 0.4 | 0.99 / 3.0 | 1.00 / 3.2 |
| Owners, after an early switch | 0.24 / 0.2 | 1.00 / 3.1 | 0.92 / 2.8 |
| `rehearse` | 0.15 / 0.3 | 10.3 / 38 | 35 / 128 |
| `branch` to an early switch | 0.14 / 0.3 | 6.8 / 26 | 89 / 326 |
| `backout` | 0.27 / 0.7 | 12 / 47 | |
| `sweep` of five dates; `sensitivity` | 0.89 / 1.5; 0.95 / 1.4 | | |
| `size`; `remedy` | 2.1 / 2.7; 4.9 / 15 | | |

The small readers ran beside a long test, which lengthened their waits. With short sites, the 2 million rows took 35 / 124 to rehearse, and then 0.06 s for `explain`, 1.0 for `owners` and 0.8 for `diff`. So a played shortage costs no reader anything. On them `runs`, `status`, `journal` and a `branch` without a change took under 0.2 s, `delete` 0.5 and `backup` 1.4.

Not timed: the four searches at 2 million, `amend` of a played run, `watch`, `approve`, `cancel`, `lab`, `cluster`, the other importers, and writes by HTTP other than through their commands.

## The gaps

They lay where nearly everybody fails, and where resolvers join. Three figures are alternating runs.

| Work, at 2 million rows | Cause | Before | After |
|---|---|--:|--:|
| Owners, if nearly all fail | One core added up by owner. Each client of a failing cache was drawn whole, and its shard was loaded twice. | 3.5, 3.6, 3.7 / 12 | 2.6, 2.3, 2.6 / 9 |
| Compare with that run | The same sums | 2.0, 2.0, 2.0 / 5.5 | 1.7, 1.8, 1.7 / 5.4 |
| Compare, after 6% have joined | Each newcomer was sought in a derived shard | 3.2, 3.0, 3.0 / 11 | 2.1, 1.8, 1.8 / 6.6 |
| `amend --add-population` of 2%, the replicas | They derived every row to find no witness of a future install | 17, 19 | 6 |
| `amend --population`, the replicas | Each later shard was loaded by three neighbours | 22, 19 | 17, 13 |
| `journal --inputs` | A round with the quorum for each chunk | 16 / 50 | 12 / 39 |
| `import signals` | One core sorted. `observe --save` spent 2.5 s on a like sort. | 4.9, 4.8, 4.5 | 3.2, 4.0, 3.7 |

On four cores the pages wait for a free core, so the usual ones took as long as before: 0.8 s, and 1.0 to 1.2 for Compare of the rows. These changes shorten what further cores cannot share. On 32 cores, Compare of the groups went from 0.85, 0.85 and 0.99 s to [that release's figures](past-figures.md#the-console). Where nearly all rows fail, two pages still take over a second there.

- The sums by owner took 0.2 to 0.4 s of one core on usual runs, and over a second at worst. They now go in 16 lanes.
- At most 16 shards were in hand, and each handed its turn to the next. Now 32 are, and one goroutine commits.
- Chunks were fetched one batch ahead, and now up to six.
- Verdict blocks pass two HTTP/2 connections in frames of 16 kB. With S2 the example's 42 MB become 10, and the worst run's 64 become 27, for the same processor time.

One run of `go run ./bench console` at cfef868a, with its 15 nodes on those four cores, gave these waits. Signals opened in 0.58 s at most.

| Seconds | Groups | Played | Rows |
|---|--:|--:|--:|
| Owners | 0.53 | 0.80 | 0.66 |
| Resolvers, searched | 0.46 | 0.53 | 0.79 |
| Compare with an early switch, after which nearly all of the rows fail | 0.82 | 1.04 | 1.94 |
| Owners of that run | 0.79 | 1.35 | 3.53 |

| Tried and left out | Result |
|---|---|
| Huge pages for the heap | Within the noise for pages and `observe`, and about 6% for a rehearsal |
| A record's work in the compiler's profile | 1% to 7% of reading and deriving rows |
| Leaving the console's questions to a coordinator | The HTTP rows above are that. It halves Compare, but not Owners of the rows. |

A retraction still derives every row on a replica, to find the latest date: 12 processor seconds. Newcomers of 2% change the sample's grain, and so cost a new census: 15.

## An inventory from its file

Without a cluster, three alternating runs took 31.5, 31.5 and 27.7 processor seconds, against 39.5, 44.1 and 45.0 at 2ef3e40e. That is 0.7, where half was the aim. Reading takes 8 to 9, the second check 1, loading twice 4, the census 1, and drawing, simulating and tallying 13. No function has a tenth of any part. Half would be 22, which the reading and the last part reach by themselves.

On a cluster the command's reading is therefore most of the wait, even if the journal has the rows. Only about 0.3 s of it is serial, so it follows the cores of the operator's machine. Remembering a file's manifest by its hash would spare a repeat all of that. It was not built, since `branch` and `amend` already move a date without the file.
