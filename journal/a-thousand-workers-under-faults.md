# A thousand workers under faults

**The question.** Do 1,000 worker processes finish with the calm digests while coordinators, replicas and machines are killed, frozen and cut off? On one crowded machine of 32 cores the load reached 420, the journal kept changing its leader, and no run finished. Only more machines can tell that from a fault of the product.

**The cluster.** Twenty machines of eight cores ran 50 workers each, with one thread and 550 MiB. There were four coordinators of eight cores and three replicas of two. The build was 6c51beb0, and the test cost 25 core-hours.

**The faults.** One came every 7 s or so: a power cut or a freeze of a coordinator or of a machine with its 50 workers, a power cut of a replica, or a partition of a coordinator. Each lasted 2 to 4 s.

| `examples/halvard`, each run on a seed of its own | Calm | Under faults |
|---|--:|--:|
| At 0.5%, a `no-go` | 13.9, and 21.2 s at first | 12.7, 20.8, 21.2 and 27.4 s |
| At 2%, a `go` | 23.7 s | 19.8, 26.3, 29.3 and 40.9 s |

**The answer.** Each of the 11 runs finished at the first try, and all its phases equalled those of one process. No node panicked or logged an error, and all 1,000 workers were up at the end. Six workers shared each core, so the times say nothing about 1,000 machines.

**Not tried:** 64 coordinators, and faults of a majority.
