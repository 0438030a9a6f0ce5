# Runs that nobody waits for, and runs that do not fit

## Abandoned runs

Eight slow runs whose clients had gone kept a coordinator's eight places, and a run of 100 resolvers never began. Embedded, one bad run was resumed by every later command.

| Option | Why not |
|---|---|
| More places, or the smallest run first | Size does not tell cost: 100 resolvers with a TTL of one second are slow. Abandoned runs would still take their share of the processors. |
| Cancel a run when its client leaves | A rehearsal is promised to go on without its client. |
| Tell the embedded coordinator which run the command names | A second command joins the first one's nodes, and names another. |

A waiting client already asks a coordinator for progress four times a second. That is now the sign of interest (74f3b59). A run about which nobody has asked for 2 s has the lowest of three priorities, and embedded it is not computed. Changing a run's priority starts its computation again, which is cheap since [workers keep their results](results-on-the-workers.md).

An error used to put its worker out of use for 10 s, for all runs. A run that panics everywhere thus slowed the others. Now only that round avoids the worker.

## Memory

Go cannot say whose memory is whose. A process for each run could, but would lose the shared inputs and add a start to every rehearsal; it was not built. So the guard interrupts the oldest run, tries it again on a quarter of the threads, and gives up only on a run that was alone and on one thread. An innocent run may lose its current instalment and a second.

The guard depends on the engine heeding its context. The engine of 33345c2 did not within a shard, and reached 4 GB under a budget of 300 MiB.
