# What a lost worker or coordinator costs

## The problem

One crash or freeze, at the worst moment, may add at most 3 s. A result covers a whole range and cannot be split, so whatever a node had not yet reported is lost with it.

Figures are from `rollcall up --replicas 3 --coordinators 2 --workers 8` with the shipped example, on a 32-core machine that was doing other work. Each pair is one run without the fault and the next with it, and the noise is about a second.

## Workers

A lost or slow worker's range is divided among the others, and whichever finishes first counts. With the fault at 85% of the wait:

| Fault | Without | With |
|---|---|---|
| Worker killed | 5.9 s | 6.7 s |
| Worker frozen | 7.8 s | 6.6 s |
| Worker stopped for 95% of the time, throughout | 3.1 s | 3.5 s |
| The coordinator that does not lead, killed | 4.4 s | 5.6 s |
| The same, frozen | 4.6 s | 3.9 s |

Who keeps which shards changed twice:

1. Each worker kept its range for the whole rehearsal, and a lost range was split evenly. After a coordinator's death, that would have left half the workers with three times the others' work in every later round.
2. "Split each round afresh, and level the backlog after a fault" (b15951d) was simpler. But once the engine remembered each shard between rounds, one death would have moved many of the shards and cost a pass.
3. Now shards stay, and orphaned ones go to those who hold least. The two earlier faults were found by reasoning, not timed; the dispatcher's tests cover both.

## The leader

| Design | Killed | Frozen |
|---|---|---|
| The successor starts again (a fifth of the population, fault at 80%) | 3.2 to 5.5 s | 3.4 to 6.5 s |
| Long rounds are handed over, matched by task (70a1150) | 6.4 to 10.8 s | 5.3 to 9.2 s |
| Every round is handed over, and replayed in order | 5.6 to 4.7 s, 4.7 to 6.0 s | 5.6 to 7.3 s, 4.3 to 6.3 s |

The second design, "Hand each long round's result to the leader's successor", passed its test and did nothing. It compared the tasks' encoded bytes, and gob numbers its types differently in each process; the test ran in one. The logs of real processes showed the successor computing the first round again.

Once workers kept most of a rehearsal's work between rounds, replaying was not enough. A frozen leader made a run of about 2 s take up to 6.1, on a busy machine. Its successor cut the job afresh, so every shard moved and was simulated again. Now workers and relays say which ranges they computed last, and the successor keeps those for them for half a second (c0bb63d). In a trace of a freeze during the storm, the next round ended 0.95 s later and no shard was repeated. With more than two coordinators, the old leader's own workers scatter, and their shards are still computed again.

The same traces showed workers being turned away by the successor, and trying the frozen leader again. The HTTP server could swallow the first byte of an upgraded stream (18a4a67).

The cost is now about a second of silence and regrouping, and the round that was under way. A round longer than 2 s can therefore still pass the limit.

## Under model 5, and with faults that repeat

On 128 machines, a rehearsal of 10 s had taken 24 to 36 with a fault every 15 s. This was traced with local processes on two cores of a busy machine. Lost work costs more there than where cores are spare, and a wait varies by a fifth from one run to the next.

The first table is from the fault test's rig: five replicas, three coordinators, six workers, six writers, and `halvard` at 0.7 of its size without limits on capacity. That took 8 to 12 s. Each fault came at 30% and at 70% of the wait, and lasted. The figures are the seconds added to the mean of the runs before and after.

| Fault | Before | After |
|---|---|---|
| A worker freezes | 0.6, -0.2 | |
| The leader is killed | 1.5, 0.6 | |
| The leader freezes | 3.0, 4.2, 4.4, 4.6 | 0.4, 0.5 |
| The journal's leader freezes | -0.7, -2.8 | |
| Both leaders freeze | 1.5, -1.1 | |
| Both are cut off, with a replica and a worker | 4.0, 8.3, -0.1, -0.8 | 0.6, 1.8, 0.9, 2.7 |
| The leader loses only the journal | 5.3, -0.2, 3.0, 0.0 | 4.8, 0.9 |
| Every node is killed at once | 8.4, 10.1 | |

At 0.3 of the size (3 s), with three replicas and no writers, a killed worker, a killed or frozen relay and a killed or frozen replica each added under 0.5 s. With the play of `halvard` at 0.025 of its size (10 s), a lost worker added 1.8 to 6.2 s, a lost relay 1.8 to 4.4, and a lost leader 3.0 to 7.8. Those runs had different seeds.

| Cause | Change | Its own gain |
|---|---|---|
| Relays went on with a frozen leader's round for 10 s, beside the successor's. | They drop it once the journal names another leader. Hanging up on the silent peer was rejected: one that is only slow would then take this coordinator for dead. | A frozen leader added 0.0 and 1.5 s. |
| The successor waited 0.5 s for the lost leader's workers. After a failed dial or an election in the journal they need 0.6 to 0.7 s, so all that they held was computed again. | It waits up to 1.2 s. | The cut's row. It costs 0.7 s more where a worker never comes. |
| A play's checkpoint was due after thirty times the last one's pause, and that was measured to the end of the next exchange. | The pause ends with the checkpoint. | `bench -scale 0.025 -strikes 2 coordinator-crash`: 5.5, 5.2 and 10.8 s before, and 4.7, 3.9 and 7.3 after. Without a fault, 36 and 35 core-seconds. |
| Each defeat doubled a coordinator's truce, also one that was due to its own freeze. One freeze also slowed its clock tenfold for some seconds. | A defeat is excused once the winner is heard, but for one in four. The clock slows only after two stalls in a few ticks. | Both together: twelve frozen leaders in one rehearsal took 39 to 55 s before, and 21 to 33 after. About 10 s of that is the silence itself. |
| A worker looked for a coordinator with the journal only every 5 s. | It looks as soon as its own has lost it. | None that could be told from the noise. In the logs, the workers move up to 5 s sooner. |

Tried and dropped: waiting up to 3 s for those workers while nobody is idle. The fault costs most near a round's end, and just then the others are idle. The cut still added 0.5 and 4.5 s.

Not tried: letting a successor adopt the lost leader's troupes. They are ahead of its checkpoint, and cannot go back. A power cut of every node loses all that was computed, since none of it is on a disk.
