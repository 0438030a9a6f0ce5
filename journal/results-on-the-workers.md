# Finished work that outlives a coordinator

**Problem.** A leader handed each finished round to its successor, but a round under way was lost with any coordinator: its workers stopped when their link broke, and the results that it had gathered were gone. Once a rehearsal had two long rounds, that would have been most of it.

**Options.**

| Option | A lost coordinator costs | Price when nothing fails |
|---|---|---|
| Hand each round to the successor, and keep shards with their workers (33345c2) | The round under way | A copy of each round's result |
| Deal small pieces from a queue, and copy each result to a second coordinator | The pieces in flight | A result has a fixed cost: for the census of the reference workload, 5 shards gave 112 KB and 125 gave 1.3 MB. And a round trip for each piece. Not built. |
| Workers go on computing and keep their results, and any coordinator asks again | The time to notice, during which they compute | A hash of each task, and memory until the rehearsal ends |

**Choice.** The third (74f3b59). It replaced the handover and the sticky layouts. A new leader simply begins the rehearsal again, and its rounds are answered from memory. A worker's own death still loses what it has not sent, so a long range is handed in every 2 s.

**Figures.** `up` with 3 replicas, 2 coordinators and 8 workers on 8 threads, on a 32-core machine with a load of 30 to 60 from other work. Each fault came at 80% of the wait of a run just before it, three times. The extra wait, in seconds:

| Fault | 33345c2, the reference workload, 3 s | e01da27, a fifth of it, 1.4 s |
|---|---|---|
| The leader killed | 0.2, 0.0, 0.0 | 0.0, 0.1, 0.0 |
| The leader frozen | 0.8, 0.7, 0.8 | 0.8, 1.0, 0.9 |
| The other coordinator killed | 2.8, 2.8, 2.5 | 0.0, 0.0, 0.0 |
| The other coordinator frozen | 1.5, 0.7, 2.4 | 0.5, 0.4, 0.8 |
| A worker killed | 0.9, 0.6, 0.8 | 0.2, 0.2, 0.0 |
| A worker frozen | 1.6, -0.8, 1.4 | 0.9, 0.6, 0.7 |
| The journal's leader killed | 0.2, -0.1, -0.1 | 0.2, 0.2, -0.1 |
| The journal's leader frozen | 0.5, 0.8, 0.3 | 0.4, 0.3, 0.9 |

The workloads differ, so the columns show what each design loses and are no race. With 6 million resolvers, three coordinators, and a random node killed or frozen every 6 s, waits of 18.7, 19.9 and 20.4 s became 18.1, 24.0 and 19.7 s. For 33345c2 on 5 threads, 10.8, 8.0 and 9.7 s became 9.3, 14.9 and 13.2 s. No link was cut in those runs.

With half the workers 80 ms away, through a proxy that only delays, the median of twelve waits went from 1.76 to 1.90 s. For 33345c2 it went from 1.31 to 1.66 s. The noise between two sets of six was 0.45 s, which is more than either difference.

**What went wrong.**

- It landed before the engine that it was made for. The old engine's tasks had other bytes in each process, and its workers had memories that a moved shard lost. Losing the leader then cost 2 to 4 s.
- A relay decoded, merged and encoded its four workers' results, which shrank them only from 5.3 to 3.7 MB and held each round up by about 0.1 s. Now it merges only more than 16 (e01da27).
- Progress counted the shards that were begun, and took the mean pace. So a run with a few slow shards said "1 s left" for half a minute.

**Left.** The leader's work between the two rounds is repeated by its successor. The workers of a frozen coordinator with more than 32 connections wait 10 s before they leave it, so others repeat their work.
