# Every command again, on drawn workloads

[The first pass](every-command.md) timed readers on one inventory. This one takes in the searches, on six workloads of `bench/write` that nothing had been tuned to: `random-8106`, `-8105`, `-8101`, `-8103`, `-8107` and `-8104`, in the order of the columns, with limits of 2% to 6%. *Short* keeps the drawn capacities, and the others have a thousand times as much. At 50,000 the load of unknown resolvers called for ten lotteries even so.

A cell is the core-seconds of all processes: three replicas, a coordinator, a worker and the command or console. Each is one run on a machine with a load of 60 to 130. The columns of 50,000 are from c7c6a719, the last from c22315a2, and the others from up to half an hour later. *Over* means that the command met its timeout of 100 s.

| Work | 2,000 | 2,000, short | 50,000 | 50,000, short | 2 million | 2 million, short |
|---|--:|--:|--:|--:|--:|--:|
| `rehearse` | 0.7 | 29 | 22 | 42 | 39 | 229 |
| `branch`, the last step a day later | 0.7 | 10 | 15 | 9.1 | 28 | 149 |
| `sweep` of one such date | 0.7 | 9.3 | 13 | 9.3 | 28 | 150 |
| `backout` | 1.2 | 26 | 4.6 | 56 | 63 | 81 |
| `journal --verify --rehearse` | 0.5 | 27 | 21 | 37 | 39 |  |
| `sweep --earliest` | 0.8 | 51 | 8.7 | Over 159 |  |  |
| `size` | 0.2 | 1.9 | 5.9 | 8.2 |  |  |
| `remedy` | 63 | 57 | 131 | Over 130 |  |  |
| `sensitivity` | 56 | 248 | Over 238 | Over 198 |  |  |
| `verdicts`, all as CSV | 0.1 | 0.1 | 0.6 | 0.7 | 20 | 30 |
| As Parquet | 0.2 | 0.1 | 0.9 | 1.0 | 31 | 40 |
| One phase's failures | 0.1 | 0.1 | 0.1 | 0.1 | 1.0 | 0.6 |
| `owners` | 0.1 | 0.1 | 0.2 | 0.1 | 1.9 | 1.8 |
| `owners --letters` | 0.2 | 0.1 | 0.8 | 0.9 | 23 | 12 |
| `diff` | 0.1 | 0.1 | 0.2 | 0.2 | 0.8 | 0.8 |
| `diff -o` | 0.1 | 0.1 | 0.1 | 0.2 | 0.8 | 0.9 |
| `observe` | 0.1 | 0.3 | 0.9 | 0.8 | 20 | 20 |
| `report --html` | 0.2 | 0.3 | 0.3 | 0.3 | 2.6 | 2.1 |
| `explain`, the worst of four | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| HTTP `verdicts` of a phase | 0.1 | 0.1 | 0.1 | 0.2 | 4.3 | 4.4 |
| HTTP `owners` | 0.1 | 0.0 | 0.1 | 0.1 | 2.9 | 1.5 |
| HTTP `diff` | 0.1 | 0.1 | 0.1 | 0.1 | 0.4 | 0.4 |
| Page: Owners | 0.1 | 0.1 | 0.1 | 0.1 | 2.6 | 2.3 |
| Page: Compare | 0.2 | 0.2 | 0.2 | 0.2 | 0.7 | 0.6 |
| Page: Signals, filled in | 0.1 | 0.3 | 0.7 | 0.7 | 21 | 18 |
| Page: the record | 0.1 | 0.1 | 0.1 | 0.2 | 1.5 | 1.1 |
| The worst of the other 36 | 0.1 | 0.1 | 0.1 | 0.3 | 0.3 | 0.3 |

Not timed: `watch`, `approve`, `cancel`, `restore`, `lab`, `cluster` and the importers. `size` soon gave up on all four, since more capacity could not help them. `random-8102` at 2,000 was left out, because its first rehearsal took over a minute on two threads.

No reader is a problem. `observe` and the Signals page replay everybody once, and the exports take 1.5 to 2 µs a row.

## The worst three

| What | Cause | Change | Before | After |
|---|---|---|--:|--:|
| `sensitivity` with overload | Each varied population held all the lotteries of its `go` phases, although another phase had decided the run. It showed nothing at a timeout. | `decide_once`, and a result when it is stopped (bca46f2f) | 20 of its rehearsals begun after 308 | Over 170 done in 291 |
| `remedy` of a large population | Passes that only guided it | [Polls](polls-in-remedy.md) | 669 | About 320 |
| Six days of a record's commands without a cluster, from day 210 | Each replayed up to 256 entries, and each entry passed over the whole record four times | A checkpoint every 32 entries, and two passes (d24d09e0) | 51 | 20 |

The first row is the second column's workload, on eight threads of a quiet machine.

The pass also showed that an update of one row had come to cost 15 where it had cost 4. [That is mended too](gate-review-on-the-workers.md#the-largest-stakes).

`sensitivity` of a played `go` is no cheaper, since each varied `go` must stand its lotteries. Calling an assumption minor by a census of its load would about halve it, but with a thin margin any load may matter.

## Twenty readers

They asked three replicas for `owners` and `diff` of 2 million resolvers by HTTP, in turn and with pauses of about a second. The readers and all nodes shared eight threads of a quiet machine. The ranking has 11 MB.

| Seconds, in three runs of 120 each | Median | p99 | p99 after the first 3 s |
|---|--:|--:|--:|
| `owners` | 0.04 | 0.48, 0.51, 0.69 | 0.08, 0.14, 0.08 |
| `diff` | 0.00 | 0.20, 0.42, 0.41 | 0.01 |

The target is 0.5. The p99 is the wait of those who come during the first pass.
