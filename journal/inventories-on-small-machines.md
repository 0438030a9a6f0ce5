# An inventory on small machines

**Problem.** On 96 one-core workers, 42831560 had taken 19 to 43 s to register and rehearse 2 million rows, and 8 to 12 s for an update of 2%. The targets were 5 to 7 s and 4 to 6 s. The coordinators and the command had eight cores, and three replicas had two. Tunnels shared those cores, and processors differ by up to a factor of two. So only figures of one cluster compare.

## The trace

The long wait before the claim did not come back. Registering took 6.7 to 15 s in eight runs of 42831560 and 2e2a6d3a, with a new journal or with 700 runs in it. The guesses that it grew with the journal, or came of a write for each chunk, were wrong. Its cause is unknown.

| Seconds | 2e2a6d3a, on two clusters | Now, on a slower one, with one trace of registering |
|---|--:|--:|
| The command reads and packs | 2.0 to 2.5 | 3.0 |
| It uploads 27 MB | 0.9 to 1.7 | 3.1 |
| The replica checks every row | 0.8 to 1.3 | 2.0 |
| **The rehearsal** | **5.4 to 9.0** with a check of luck | **2.2 to 3.3** |
| An update: the command | 1.1 to 1.8 | 0.9 to 1.9 |
| The replica's comparison | 1.0 to 2.5 | 2.3 to 2.6 |
| **Its rehearsal** | **4.2 to 6.8** | **2.4 to 2.7** |

Over half of the rehearsal went to the stakes and the check of luck, whose workers mostly waited for chunks. Each witness of a cache loaded its whole shard, one round trip after another.

Registering now took 7.7 to 11.4 s on the slower cluster, and an update 5.9 to 7.3. On a quicker one, with only some of the changes below, they took 9.0 and 4.5 to 4.8. **So the target for registering is missed, and that for an update is met only on quick machines.** Beside 2e2a6d3a's traces, 42831560 took 9.6 to 9.9 and 4.5 to 8.2.

## What was done

The first three rows are rounds, on different clusters before and after. Processor seconds are of single runs on a busy machine, with 2 million rows unless said.

| Change | Before | After |
|---|--:|--:|
| A witness loads one row, and 64 are fetched ahead (cc04de48) | 1.7 to 2.6 s for luck | 0.2 to 0.5 |
| One headcount for denials and stakes, over the ranges of the census (e67ae0bd) | 1.1 to 2.1 s | 0.1 to 0.2 |
| Workers fetch six shards ahead, and only memory bounds what a node keeps (the same) | 0.7 to 1.3 s for the census | 0.2 to 0.5 |
| A coordinator fetches in batches, and packs the manifest (b780cb99) | 383 KB for each worker | About 100. No gain in time stood out from the noise. |
| Only rows with facts are derived (bac686b7) | 4.7 processor seconds for a pass after one update, and 6.0 after five | 3.5 and 5.2 |
| Newcomers are found by the ids alone, on all cores (cfb5103f) | 1.0 to 1.3 s for the command's revision | 0.4 to 0.5 |
| Splicing without branches, and verifying without recipes (bea6877c) | 2.8 processor seconds for a pass, 1.6 for the check | 2.3 and 1.3 |
| Rows without quotes are split in place, and ids parsed once (ea98b5c4, 1b513c08) | 12 processor seconds and 900 to 1,170 MB | 10 and 720 to 770 |
| Ids and dates need no former rows, and drawing reuses its memory (1fa0b1d8) | 19 processor seconds for a fifth day of signals from all of 150,000 rows | 11. 42831560 took 6.5. |

The reports stayed the same to the byte, for both sizes and each of those updates. On one machine of 32 cores, 2e2a6d3a and 1fa0b1d8 took three turns each. The second and third had a busy host, and the later commit has other work too.

| Seconds | 2e2a6d3a | 1fa0b1d8 |
|---|--:|--:|
| Registering | 4.9, 5.3, 7.7 | 4.0, 3.9, 5.6 |
| The first update of 2% | 5.6, 6.0, 8.1 | 3.5, 6.3, 4.7 |
| The fifth | 6.1, 7.0, 8.4 | 4.5, 7.4, 3.9 |
| A fifth day of signals from all of 500,000 rows | 6.8, 7.5, 11.6 | 3.8, 6.2, 3.9 |

## Revising beside many workers

d1ce0ede had the leader revise a day's update even beside 96 workers. That takes far less processor time, but is slower: the rehearsals of five updates took 4.7, 4.4, 3.0, 2.8 and 3.0 s, against 2.5, 2.4, 2.5, 2.7 and 2.6 afresh on the same cluster. So `mostRows` now counts 96 workers as 48, and revises such an update beside up to about 40.

## What stands in the way

| Part | Limit | Why it stays |
|---|---|---|
| The command | 10 processor seconds, with no part over a seventh | Compressing is fixed by the stored bytes. Uploading meanwhile would gain about 0.5 s, but would leave the chunks of a bad inventory in the journal. |
| The upload | 81 MB through the leader's two cores, with their tunnels | Every chunk must be on a majority's disks. |
| The replica's check | 1.3 to 1.4 processor seconds here, a third of them decompressing | An update of 2% touches every chunk. Sharing the check among the replicas, or computing beside it, needs a further protocol, and was not built. |
| Caches | Each of 96 workers plays about 3,500, which is half of its round of verdicts | Their histories would be an estimated 150 MB through the coordinators, which takes as long. It was not built. |
| A fifth day of signals | Its forecasts are drawn and played | See [their cost](forecasts-keep-their-veto.md#cost). |
