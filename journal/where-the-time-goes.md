# Where the time goes

This is 42831560. [The table for model 8](small-machines.md#where-the-time-goes) follows from the work that it called for.

## The questions

One machine cannot show what a slow machine, a real network or a thousand links cost, so these need many.

1. **On 32 workers of eight cores,** in turns with 2c2f673d: the five rows of [the scheduler's targets](scheduler-on-machines.md), of which the last build has shown none side by side, and `remedy`. What do the machines do in each phase?
2. **On about 1,000 workers of one core,** the brief's full size: where does a rehearsal's time go, can they sweep 1,000 seeds of `halvard` in three minutes, and what breaks first? The first cluster tries the scripts for this one.
3. Does a larger worker as conductor cure what the second showed? This one was asked while that cluster ran, and written down afterwards.

**A thousand machines were refused, and 500 was the most on offer.** So the full size here is 491 workers of one core and 4 GiB, with five coordinators of eight cores. The client and three replicas had machines of their own. Traffic went through tunnels on the machines' own cores, with a round trip of 2 ms or more, and processors differed by up to a factor of two. The builds are 1ad747c2 on 32 workers and 7d1eaeb1 on 491, logging at the debug level. Equal seeds gave equal digests on every cluster, and in 2c2f673d. The clusters cost 61 and 175 core-hours.

## The table

This is `halvard`, with 2 million resolvers, on those 491 workers and one of eight cores beside each coordinator. It is the middle one of three warm runs. `bench/where` made the rows from the nodes' logs, and from samples of each machine's processor every 20 ms.

**It took 4.9 s, and the limit is about 0.6.** That is its 65 core-seconds spread over 531 cores (0.12), two round trips of 2 ms for each of 74 exchanges that depend on each other (0.3), and 35 MB into the conductor at the tunnels' 200 MB a second (0.17).

| Phase | Took, s | Machines | Half had finished | 90% | The last | Computing | Kernel and network | Disk | Stolen by the host | Waiting, and for what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| The command, the journal and the seal | 0.30 | | | | | | | | | All workers wait | |
| The first census | 0.14 | 494 | 0.00 | 0.02 | 0.08 | 17% | 8% | 0% | 5% | 16% for the task, 54% for the others | The host took 28% of their time, and 2% of the others' |
| The leader adds it up | 0.26 | 1 | | | | | | | | All workers wait | |
| The closer census | 0.16 | 495 | 0.01 | 0.04 | 0.12 | 16% | 7% | 0% | 4% | 17% for the task, 55% for the others | The same: 24%, and 4% |
| The leader adds it up, and hires | 0.17 | 1 | | | | | | | | All workers wait | |
| **The play** | **3.49** | 55 | 1.31 | 1.81 | 2.99 | 21% | 5% | 0% | 3% | 72%: 1.68 s for slower troupes, 0.50 for the conductor, and the network | Three machines were 1.2 s late between them |
| The verdicts | 0.36 | 495 | 0.09 | 0.13 | 0.31 | 51% | 8% | 0% | 2% | 5% for the task, 34% for the others | More work: twice the shards on average. The host took 7%. |

The play's three times are sums over its exchanges, and its shares are of the whole play. The other shares end at the 90%. A census is shorter than the clocks agree, so its first two times are rough. The kernel's time includes faults of pages, as well as sending. The 441 workers outside the play's crew are idle during it.

**The long tail is 1.5 s, of which the play has 1.2. Before it, the machines mostly wait.**

The same holds on 32 workers of eight cores, where the limit is about 0.75 s. Of 3.65 s, the play took 2.44: half of its eight workers had finished after 1.17 and the last after 2.15, and one machine was 0.73 late. They computed for a quarter of the time. In the rounds, the last tenth lost 21 to 41% of their time to the host, and the others 4%.

A sweep is another matter. Its machines are busy, and it has no tail, since the last runs spread over the idle workers.

| A sweep of `halvard` | Took, s | Limit | Half had finished | 90% | The last | Computing | Kernel and network | Disk | Stolen | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 128 seeds on 32 workers of eight cores | 39.1 | 31 | 38.6 | 38.8 | 39.0 | 81% | 7% | 0% | 2% | 10% |
| 491 seeds on 491 of one core | 81.5 | 61 | 81.1 | 81.1 | 81.3 | 75% | 13% | 0% | 1% | 10% |

That limit is the measured computing, spread evenly. So sweeps are within 1.35 times it, and only less work for each run would help.

## What broke first: a conductor with one core

With only the 491, a rehearsal was **twice as slow as [d9cac0c3 had been](thousand-machines.md)** on like machines, and `twenty-million` four times. That release added up the load on a coordinator of eight cores. Now a worker does, and one core had to run the tunnel, decode and add. It was idle for 16% of `halvard`'s play and 4% of `twenty-million`'s, while its crew computed for 11% and 5%. No run on workers of eight cores had shown that.

The leader chose a conductor by its speed for each thread, so a larger worker would not have been preferred. Now it is, and the manual says to start one beside each coordinator. The rule and those five workers were tried only together.

| Seconds, every run | Only workers of one core | And five of eight | d9cac0c3, on other machines |
|---|--:|--:|--:|
| `halvard` | 11.1 (cold), 8.1, 8.3, 8.5 | 5.3 (cold), 5.9, 4.2, 4.9 | 4.1, 4.0, 5.0 |
| At 2% | 15.5, 18.2, 14.8 | 6.4, 13.4, 8.0 | |
| `twenty-million` | 39.5 | 19.5 | 9.8, 9.6, 9.4 |
| `halvard`, losing 49 workers and the leader after 2 s | | 5.3, 5.4 | 5.7, 6.6 |

**`twenty-million` is still twice as slow as it was.** Then five coordinators each added up their own workers' answers. Now they pass them on unread, so one conductor takes in 495 for each exchange. Half of the troupes had been heard after 8.0 s of the play's 17.5, although each computed for 1.2.

A variant with 128 threads for a play, and all four lotteries begun at once, took turns with both. It gave 9.5 to 10.6 and 5.5 to 7.1 s for `halvard`, and 15.1, 17.0, 21.3 and 10.1, 9.2, 17.9 at 2%. It was not kept. The two changes were not tried singly.

## The scheduler's targets

On 32 workers of eight cores, in turns with 2c2f673d on the same machines and seeds, after one cold run each.

| Seconds, every run | 2c2f673d | Now | Gain | Target |
|---|--:|--:|--:|--:|
| `halvard` | 5.5, 5.0, 4.7 | 3.6, 3.7, 2.7 | **1.4** | 2.5 |
| At 2% | 11.0, 35.3, 18.9 | 5.9, 8.3, 6.6, and 9.7 on a fourth seed | **2.8** | 5 |
| `halvard` on four of the workers | 13.5, 9.5, 12.0 | 8.1, 8.1, 10.3 | 1.5 | No slower |
| At 2%, losing three workers and the leader after 3 s | | 5.9, 8.3, 6.2 | Adds nothing | 3 s at most |
| The same, losing only three workers | | 8.6, 10.0, 5.5 | Adds up to 2.7 | |
| A sweep, runs an hour on 32 and on four | | 11,770 (128 runs), 1,320 (16) | 8.9 | 6 |
| With ample capacity | | 51,100 (256), 6,630 (32) | 7.7 | 6 |
| The coordinators' share of those sweeps' processor time | | 0.6% and 0.7%; on 491 workers 0.9% and 1.7% | | 2% |
| `remedy` of the README's example | | **37.4** | | 15 |

Each sweep ran once. A gain over eight means that those four machines were slower than the mean. Losing the leader costs so little because plays go on without it. The two rows of faults differ by less than calm runs do.

**Can 1,000 workers of one core sweep 1,000 seeds in three minutes?** 491 swept 491 in 81.5 s, and the same with ample capacity in 19.8. What grows with the size is small: the last run began after 4 s, and each coordinator was 10% busy. So it should, but 1,000 were not run.

## What stands in the way

Work on speed stops here for this round. Sweeps are within twice their limit, and a single rehearsal is five to eight times its own.

| Obstacle | The measurement | What might remove it |
|---|---|---|
| Each of about 75 exchanges waits for its slowest troupe. | 1.0 to 1.7 s lie between half and the last, mostly on one to three machines that stall now and then. | A spare for each troupe, since most workers are idle. [Moving troupes, a spare crew](crews.md) and [narrower crews](scheduler-on-machines.md) were built. A move costs more than such stalls do. |
| Even the median troupe is heard only after 15 to 18 ms. | Half takes 1.2 to 1.3 s, where the work is 0.5 to 0.6 for each thread. | Direct links, and [fewer points](conductors-time.md). Wider windows cost more than they saved. |
| One machine takes in all answers. | `twenty-million`, above | Adding up on the way, or a conductor for each site |
| The leader adds up two censuses alone. | 0.43 s | Relays that add them up |
| A `go` waits for the lottery with the most load, and then for rounds in turn. | On 32 workers that play takes 3.9 to 4.6 s, and what follows it 1.2 to 4.7. The limit is about 1.6 s. | Counting that load without playing every course |
| A search's steps follow each other. | In `remedy` the workers were 12% busy. It waited for three batches of rehearsals in turn, of 8 to 10 s each, and for 9 s on the client's four cores, which run its polls. | Polls as tasks, and trials that are begun on a guess |

## Wrong guesses

- **That any worker would do as a conductor.** Its time had been counted on eight threads only.
- **That beginning the third and fourth lotteries at once must help,** with hundreds of workers idle. It helped one seed of three.
