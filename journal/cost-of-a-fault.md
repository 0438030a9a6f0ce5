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
