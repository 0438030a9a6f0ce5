# One coordinator or a tier

## The problem

With 1,000 workers, each round ends in 1,000 results, and the shipped example takes about 140 rounds. One coordinator has to read and merge them all.

## The options

Both are the same code. Every coordinator offers its workers to each peer as one large worker and answers with one merged result, so a cluster with one coordinator is the flat design.

Measured at "Keep an overloaded machine from setting off a storm of redials" (b875337) for one coordinator and a few commits later for ten: the 2-million example on `rollcall up --replicas 3 --workers 1000`, three seeds each, on one 32-core machine that was also doing other work.

| | 1 coordinator | 10 coordinators |
|---|---|---|
| Wait | 19.6, 14.1, 15.8 s | 14.9, 16.3, 16.8 s |
| CPU of the busiest coordinator | 17 to 20 s | 3.0 to 3.3 s |
| CPU of all coordinators | 17 to 20 s | 24 to 25 s |
| Peak memory of a coordinator | 1,225 MB | 272 MB |
| CPU of all workers | 157 to 179 s | 160 to 168 s |
| Idle cluster | 0.5 cores | 1.5 cores |
| Reading one phase's verdicts | 0.48 s | 0.49 s |

The last phase's digest was compared for two seeds, and was the same in both and on 8 workers.

## The choice

The tier. On one machine the waits cannot be told apart, because the workers use up the cores either way. But a lone coordinator needs 17 CPU-seconds or more for a run that should take 5 s, and the tier asks a sixth of that from any one machine. It costs a third more in total, and a second hop in each round. These runs say nothing about real networks.

Eight workers needed about 52 CPU-seconds for the same run, so a worker's fixed cost is about 0.11 s.

## What went wrong

- **A storm of redials.** At first a worker left any coordinator that was silent for 0.8 s. With another 1,000 workers running on the same machine, coordinators missed heartbeats, their workers left, and the TLS handshakes starved the next coordinator. One run took 89 s, the next did not finish, and the logs held 104,763 lost links. Now a crowd waits 10 s, a worker grows more patient with each silent coordinator, and a coordinator whose own ticks are late suspects others more slowly. With a second such cluster running again, three runs took 20 to 33 s, with 117 lost links and no change of leader. Those runs, and the table, also include "Let a crowd of workers on one machine take turns" (209e728), so how much each change did is not known.
- **Idle heartbeats.** Five a second each way kept 4.3 cores busy for 1,000 idle workers. A large idle cluster now beats once a second.
- **Large results.** Results were planned at 1 MB, but the first engine's reached 92 MB. Encoding one held a link for 0.7 s, nearly the silence limit, so results are now encoded and decoded apart from the heartbeats.
