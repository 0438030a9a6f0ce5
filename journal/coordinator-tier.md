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

The tier. On one machine the waits cannot be told apart, because the workers use up the cores either way. But a lone coordinator needs 17 CPU-seconds or more for a run that should take 5 s, and the tier asks a sixth of that from any one machine. It costs a third more in total, and a second hop in each round. The runs on separate machines, below, bear the choice out.

Eight workers needed about 52 CPU-seconds for the same run, so a worker's fixed cost is about 0.11 s.

## On separate machines

Virtual machines with AMD EPYC processors and 4 GiB a core: one core for each worker, four for each coordinator, two for each of 5 replicas. To reach 1,000, sixteen of the workers ran on the machines of the replicas, the coordinators and the client. Traffic went through tunnels that run on the machines' own cores, with round trips of about 2 ms, so the network was slower than a real one. Processors vary: for equal shares, 200 workers used 8.4 to 12.8 CPU-seconds.

The wait runs from `rollcall rehearse` to its exit, with a seed that the cluster had not seen. "20 million" is the example with every count and site capacity times ten. Every run that finished had the digests of an embedded run.

Rows marked * are at "Keep the runtime's own allocations out of the test of draws" (dc0adcb), and the rest at "Order the architecture's layers, and check the format of every folder" (4cc9bb1). Both come before the engine began with a sample.

| Workers | Coordinators | 2 million | 20 million |
|---|---|---|---|
| 4* | 2 | | 144.5, 153.2, 142.4 s |
| 32* | 2 | | 26.9, 24.6, 22.8 s |
| 200* | 1 | 3.1, 2.6, 2.7 s | 10.3, 9.6, 9.0 s |
| 200* | 2 | 3.5, 3.3, 3.2, 3.3 s | 9.8, 9.8, 9.3 s |
| 200 | 10 | 1.8, 1.5, 1.6 s | 6.0, 6.1, 6.4 s |
| 1,000 | 1 | 11.1, 8.0, 8.9 s | over 40 s, three times |
| 1,000 | 10 | 2.6, 2.1, 2.2, 2.1, 2.2 s | 5.5, 3.8, 3.7 s |
| 1,000 | 10, the leader and then its successor killed in each run | 2.7, 2.7, 2.9, 3.1, 2.9 s | |

The runs on 4 workers used three clusters at once. They shared the coordinators' and replicas' machines with each other and with two of the runs on 32.

| With 1,000 workers | 1 coordinator | 10 coordinators |
|---|---|---|
| Busiest machine's CPU, mean over a 2-million run | 69 to 72% | 36 to 43% |
| The same, in its busiest quarter of a second | 97% | 86% |
| Peak memory of a coordinator, 2 million | 1,300 MB | 316 MB |
| Peak memory of a coordinator, 20 million | 11,956 MB, with runs overlapping | 694 MB |

- **One coordinator cannot carry 1,000 workers.** At 20 million its first run took 56 s, and the next had begun before it ended. It took workers for silent 4,292 times and lost 939 links.
- **Two coordinators are no quicker than one** for 200 workers: half the results pay for a second hop. Ten are. One for each 100 workers is enough for 5 s, but not the quickest.
- **Efficiency misses 70% at 200 workers.** By the medians, against 4 workers, it is 74% at 32, and at 200 it is 29% with two coordinators and 47% with ten. A worker sends 2.6 MB in each of two passes, nearly all of it load bounds, and still 1.4 MB for a fifth of the shards. About 70 storm rounds take 2 s or more, since every draw travels to the leader. Each round waits for the slowest processor.
- **Four workers only just hold 20 million.** The one that was watched peaked at 3.3 GB of its 4 GiB.
- **Workers that arrive just after a run begins are poorly used.** One more run on 32 workers was waiting while its coordinators started, and computed for 38 s, not 24. Shares are cut again only when the pool doubles, which is the likely cause.

After the kills, each run had every step and report saved once, and in the one that was exported every phase listed each id once.

### With the sample

The smaller clusters were measured again at "Name the test for a cache that the lab cannot depend on" (a89d236), where the engine begins with a sample. The 1,000 machines were not. As before, the runs on 4 and 32 workers shared the coordinators' and replicas' machines.

| Workers | Coordinators | 2 million | 20 million | Efficiency |
|---|---|---|---|---|
| 4 | 2 | | 90.4, 95.9, 95.9 s | |
| 32 | 10 | | 18.5, 17.0, 15.5 s | 71% |
| 200 | 10 | 1.7, 1.5, 1.5 s | 6.0, 5.8, 5.5 s | 33% |

The wait fell by a third on 4 workers and hardly at all on 200, where computing is the smaller part. The watched worker of the four peaked at 2.8 GiB.

## Where the wait went on 200 workers

Every worker and coordinator logged its rounds, at 20 million with ten coordinators. That day's machines took 8.2 s at a29053f, where those above had taken 5.8.

| Part of one run | Seconds |
|---|---|
| The storm's 70 short rounds, with up to 1.2 MB from each coordinator | 2.8 |
| Computing the two long rounds, on the mean worker | 2.6 |
| Waiting in them for the slowest worker | 0.9 |
| Sending and merging the bounds of the verdict pass | 0.7 |
| The sample's two rounds | 0.8 |
| The last two rounds, the command and the journal | 0.4 |

[The settlement](overload-settlement.md) now takes about eight rounds. Two designs were built for the rest, and both stay:

- **Levels** (c9dd839): [a quiet window of the bounds is one number](overload-proof.md#quiet-windows).
- **Ceding** (05be0b2): an idle worker is given half of the shards that a busy one has not begun.

Each was then switched off in turn, on the same 200 machines, alternately, with four seeds. The first run of each was on new processes.

| At about 1b9782f | Waits | Mean |
|---|---|---|
| Both | 3.85, 3.58, 2.95, 2.84 s | 3.30 s |
| Without levels | 4.30, 3.67, 3.75, 3.32 s | 3.76 s |
| Without ceding | 4.19, 3.77, 3.64, 3.25 s | 3.71 s |
| Ceding only with 250 ms of work left, not 100 | 3.64, 3.28, 3.21, 2.91 s | 3.26 s |

Ceding cut the long round from 1.96 and 1.75 s to 1.35 and 1.26 s, for about 90 more results. Later rounds pay a little for those.

| Not taken | Why |
|---|---|
| Shares cut by each worker's speed in the last run | Speed does not last: one machine took 1.46, 0.86, 0.85 and 0.92 s for equal shares. Worked out from the logs of five pairs of runs, such a cut would have been slower than an even one in four. Not built. |
| Ceding between coordinators | A coordinator's range is contiguous, and its end belongs to one worker. Instead, a young round is cut again when the pool has grown by a quarter (1b9782f). That is tested, but was not timed. |
| Collecting garbage at five times the live heap, not twice | 4% quicker for twice the memory, in eight runs on each of four 8-core machines. |
| Half as many threads again for each worker of `up` | No difference, in the same runs. |

Two causes remain that no scheduling removes. The virtual machines slow each other: a share of 100,000 resolvers took 1.0 s with 40 workers running, and
1.9 s with 200 (the second was of a larger population, which explains a small part). And each worker computes the history of every shared cache that its forwarders use, an eighth of its pass.

The traces showed two faults as well. A run often waited 100 ms after its claim, because the journal's news had overtaken the answer (4ebc221).
And the worker with the most memory of four reached 3.4 GiB of its 3.9, so a worker now collects garbage sooner near its machine's size.

## Against the first commit

Commit b6dcd78 and the first end-to-end rehearsal, cdd7655, took turns with three seeds, on machines as above (AMD EPYC, family 26).
Each run of b6dcd78 had the digests of an embedded run in every phase. The first in each row was on new processes.

| Case | b6dcd78 | Efficiency | Workers' CPU for one run | cdd7655 |
|---|---|---|---|---|
| 20 million on 4 | 72.7, 62.9, 72.1 s | | 245 s | Stopped at 140 s, three times |
| On 32 | 13.8, 13.1, 18.8 s | 65% | 346 s | The same |
| On 200 | 4.0, 4.9, 3.7 s | 36% | About 400 s | Stopped at 60 s, three times |
| The example on 200 | 1.6, 1.6, 1.1 s | | | 25.4, 26.4, 33.7 s |

- **The target of 70% is missed at both sizes.** Every wait at 20 million is shorter than at a89d236 but for the third on 32, and the efficiency there fell from 71%. By CPU alone, 32 workers could reach 71% and 200 about 60%.
- The CPU is a third of the processes' whole use, idle time included. For 200 it is an estimate: 460 s covers a run of the example too. The kernel's part was 7% on 4 workers and 21% on 32, where a few machines spent as long in it as in the engine. Why was not looked into.
- With ten coordinators, 32 workers are groups of up to nine, and some are alone. Ceding works only within a group.
- The runs on 4 and 32 workers overlapped, and shared the coordinators' and replicas' machines. The old commit's four workers were other machines, and two of its runs overlapped the new one's.
- On 32 workers the old commit stalled. Its coordinators took each other for silent, and the two workers that were looked at had computed for only 19 s.

## What went wrong

- **A storm of redials.** At first a worker left any coordinator that was silent for 0.8 s. With another 1,000 workers running on the same machine, coordinators missed heartbeats, their workers left, and the TLS handshakes starved the next coordinator. One run took 89 s, the next did not finish, and the logs held 104,763 lost links. Now a crowd waits 10 s, a worker grows more patient with each silent coordinator, and a coordinator whose own ticks are late suspects others more slowly. With a second such cluster running again, three runs took 20 to 33 s, with 117 lost links and no change of leader. Those runs, and the table, also include "Let a crowd of workers on one machine take turns" (209e728), so how much each change did is not known.
- **A crash under the race detector.** The coordinator's tests died in ThreadSanitizer in two runs of three. All timers of a `synctest` bubble share one context there (Go issue 78156). Under `-race` the bubbles now have one thread, and three runs of three passed.
- **Idle heartbeats.** Five a second each way kept 4.3 cores busy for 1,000 idle workers. A large idle cluster now beats once a second.
- **Large results.** Results were planned at 1 MB, but the first engine's reached 92 MB. Encoding one held a link for 0.7 s, nearly the silence limit, so results are now encoded and decoded apart from the heartbeats.

## How work is shared at model 5

The manual has this in short.

A worker gets a range that fits its number of threads, and hands in what it has finished every few seconds. When it runs out, it takes over shards that slower workers have not begun. Coordinators merge results as they come, so little merging is left when the last arrives.

The leader sends what it has solved to every other coordinator. A successor therefore goes on from there, and the workers give it the ranges that they already hold. So does a leader that tries again after a failure.

A coordinator that hears neither the journal nor any of several peers takes itself to be cut off. It claims no run until it has heard them again, or has listened for up to 3 s. It gives them no work until the journal has said which runs are still wanted.

A command waits for as long as it, or its replica, finds that some coordinator is computing. A coordinator says so when asked, and also tells a replica every second, so a wait outlasts a cut between the coordinator and any who ask.

A coordinator computes several runs at a time. Runs that somebody is waiting for come first, then those of a sweep that somebody is waiting for, and then the rest. A run changes its place between two exchanges or by beginning its round again, so no play is lost to that. Each worker has to learn a run's automaton and play its shared caches for itself, so the runs of a sweep or a search do not each go to every worker. Each goes to a part of them, and a worker that runs out helps the others. Near its [memory budget](../docs/guides/cluster.md#memory), a node has them take turns.

Workers keep each resolver's verdicts in checksummed files. A sweep makes many runs whose verdicts nobody reads, so those are not kept. A search can ask to keep them for a trial, by ending its name in `-records`. An export recomputes whatever is missing, and checks each phase against its sealed digest first. Coordinators keep a cache of reports and shares on disk.
