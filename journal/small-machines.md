# A quick rehearsal on small machines

## The questions

One machine cannot show what a one-core worker, a tunnel or a stalling host costs, so these need many.

1. **On 96 workers of one core:** where do the 19 to 43 s of registering 2 million rows go? What did model 8's fixes cost against 42831560? Where does each coordinator and conductor spend its time?
2. **On the same,** as the changes arrive: what does each gain, and do spare troupes beat the simpler design?
3. **At full size,** once: are the targets met, where does the time go then, and what does losing the leader and a tenth of the workers add?

**A thousand machines were refused again, and 500 was the most on offer.** So the full size is 491 workers of one core and 4 GiB, five coordinators and a client of eight cores, and three replicas of two. Traffic went through tunnels on those same cores. On three of its coordinators the host stole 0.8 to 1.8 times as much time as they used. All nodes logged at the debug level. Five clusters of 96 workers cost 97 core-hours, and the full size 410, of which about 150 were lost to a slow copy of the programs and a wrong script.

## The targets

Builds took turns on the same machines and seeds, and gave equal digests. The first run of each was cold.

| Seconds, every run | 42831560 | 2e2a6d3a | fceacba8 | The final crews, half an hour later | Target | Met |
|---|--:|--:|--:|--:|--:|---|
| `halvard` on 491 | 16.3, 12.4, 9.3, 12.5 | 14.3, 10.1, 8.8, 10.6 | 3.5, 4.4, 4.5, 3.4 | 5.8, 4.4, 4.2 | 3 times; 2.8 s | **No.** 3.2 times 42831560 and 2.6 times 2e2a6d3a in turns, but never 2.8 s |
| At 2%, a `go` | | 17.5, 14.4, 18.1 | 9.8, 8.5, 9.8 | 7.7, 5.9, 6.7 | 3 times; 5.5 s | **No:** about 2.6 times |
| `twenty-million` | | Stopped at 70 | 9.4, 9.6 | 12.0, 10.2, 9.5 | 4 times; 9.8 s | In three runs of five |
| Registering and rehearsing 2 million rows, on 96 | 13.4, 11.9, 12.4 | | 7.7, 7.5, 7.1 | | 4 times; 5 to 11 s | **No:** 1.7 times in turns |
| A day's update of those | 5.6, 5.4, 6.2, 4.9, 8.0, 7.7 | | 6.4, 5.9, 5.1, 4.7, 4.9, 6.0 | | 2 times; 4 to 6 s | **No:** 1.1 times in turns |

The final crews are those of da9976cb, on other seeds, beside a sampler on each machine. Just before, beside 500 processes of a cluster that could not start, they took 4.3 to 5.0, 5.9 to 9.3 and 13.4 to 18.3 s. The inventories' digests differ from 42831560's, since model 8 reads observations otherwise.

The targets for inventories came from 19 to 43 s and 8 to 12 s. Neither release ever took that long to register here, with 700 runs in the journal or beside an abandoned sweep, so that cause is still unknown.

| On 32 idle cores, every run | Seconds, 2e2a6d3a | da9976cb | Core-seconds, 2e2a6d3a | da9976cb | Met |
|---|--:|--:|--:|--:|---|
| A hundredth of `halvard` at 2% | 10.7, 10.7, 8.9 | 5.1, 5.7, 4.7 | 175, 161, 157 | 34, 37, 32 | Yes: 42831560 takes [187 to 228](threads-follow-work.md#outcome) |
| `halvard` | 4.6, 4.8, 4.6 | 4.6, 4.5, 4.1 | 97, 105, 97 | 100, 101, 90 | Yes |
| Its `go` | 9.8, 10.7, 9.9 | 9.4, 9.9, 9.0 | 221, 239, 226 | 226, 233, 211 | Yes |
| `with-limits` | 5.7, 6.5, 5.9 | 5.4, 5.8, 5.3 | 123, 136, 124 | 123, 130, 118 | |

**What model 8's fixes had cost.** Nothing that could be measured in `halvard` or its `go`: on 96 workers 2e2a6d3a took 7.2 to 11.1 and 16.9 to 36.3 s, in turns with 7.9 to 12.3 and 17.0 to 35.8. A day's update took 7.1 to 8.3 s, for 4.5 to 8.2. That has been won back, and little more.

**Other inputs** ran once each on 96 workers, in turns with 2e2a6d3a: `with-limits` 4.7 s for 7.8, `starved-spill` 14.2 for 23.2, `nightly-storm` 8.4 for 14.3, a hundredth of `halvard` at 2% 8.5 for 13.5, and a sweep of twelve of those 20.9 for 27.4.

**Killing the leader and 49 workers** gave 5.6, 4.3 and 6.3 s for `halvard`, struck after 1, 2 and 3 s. Its `go` took 8.5, 10.4 and 6.3, struck after 2, 3.5 and 4.5 s. Against the calm medians of other seeds that adds at most 1.9 s and **up to 3.7**, where 3 are allowed. The same seeds were not run calmly.

## Where the time goes

This is the middle one of three runs of `halvard` with the final crews, as `bench/where` shows it.

**It took 4.4 s, and the limit is about 1.0.** That is its 100 core-seconds spread over 531 cores (0.2), 67 exchanges that depend on each other at the 5.5 ms of a plain TCP fan-out to 64 such workers (0.4), 27 MB into the conductor (0.15), and three rounds, a claim and a seal (0.1 to 0.2). With only 64 troupes their own computing is 0.9 s more.

| Phase | Took, s | Machines | Half had finished | 90% | The last | Computing | Kernel and network | Disk | Stolen by the host | Waiting, and for what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| The command, the journal and the seal | 0.48 | | | | | | | | | All workers wait | |
| The first census | 0.12 | 479 | 0.03 | 0.08 | 0.14 | 9% | 6% | 0% | 5% | 15% for the task, 64% for the others | They began 0.06 s later |
| The coordinators add it up | 0.34 | 4 | | | | 14% | 5% | 0% | 7% | All workers wait | The leader; its helpers took 0.05 to 0.09 |
| The closer census | 0.11 | 483 | 0.05 | 0.11 | 0.18 | 17% | 5% | 0% | 6% | 15% for the task, 58% for the others | The host took 21% of their time, and 11% of the others' |
| They add it up, and the leader hires | 0.21 | 5 | | | | 7% | 6% | 0% | 9% | All workers wait | The leader |
| **The play** | **3.07** | 64, and their spares | 1.31 | 1.77 | 2.59 | 32% | 5% | 0% | 2% | 60%: 1.28 s for slower troupes, 0.47 for the conductor, and the network | Three seats were 0.54 s late between them |
| The verdicts, of which 0.09 after the play | 0.40 | 417 | 0.17 | 0.25 | 0.36 | 52% | 7% | 0% | 5% | 6% for the task, 31% for the others | More shards, on slower machines |

The play's three times are sums over its exchanges, of which the first, the cast, took 0.42. The rounds' times are rough, since they are as short as the clocks agree.

**The long tail is 1.1 s, of which the play has 0.8. Before it, the machines still mostly wait.** A `go` of 5.9 s waited 4.6 for its lottery with the most load. `twenty-million` spent 8.1 of 10.2 s in its play, with 2.8 between 90% and the last, and 1.7 on the conductor.

## What each change gained

| Change | Its own gain | Entry |
|---|---|---|
| A coordinator conducts | The largest by the timelines: 3.2 s between exchanges became 0.4 to 1.0. Alone, it was timed only on one machine. | [who-conducts](who-conducts.md) |
| Sums at the coordinators | `twenty-million`'s play 11.1 s for 13.7; nothing in `halvard` | [sums-and-spares](sums-and-spares.md) |
| Spares | Nothing measurable in calm runs, on 96 workers or on 491. They help under injected stalls, and [once gave wrong records](bugs/spare-came-back-with-a-wrong-past.md). | The same |
| Quicker rounds, and presumed verdicts | 0.90 s outside the play, for 1.64 | [rounds-on-small-machines](rounds-on-small-machines.md) |
| Luck and judging off the chain of a `go` | About 2.4 s, read from timelines | [waiting-for-a-go](waiting-for-a-go.md) |
| Threads that follow work | A fifth of the processor time of a small run | [threads-follow-work](threads-follow-work.md) |
| Chunks fetched ahead | An inventory's rehearsal 2.2 to 3.3 s, for 5.4 to 9.0 | [inventories-on-small-machines](inventories-on-small-machines.md) |

## Attempts at full size

fceacba8's `go` was slower on 491 workers than on 96, where it took 6.0 and 6.6 s. It gave a play a quarter of the cluster, and began all four lotteries at once. Every exchange of some 500 troupes and spares then passed through the same five coordinators. So those were started again with one variant after another, each on fresh seeds.

| Crew | Four lotteries at once | Spares | `halvard` | `go` |
|---|---|---|--:|--:|
| 122, as in fceacba8 | Yes | Yes | 3.5, 4.4, 4.5, 3.4 | 9.8, 8.5, 9.8 |
| 122 | Yes | No | 3.8, 3.5 | 8.3, 7.0 |
| 122 | No | For a lone play | 4.5, 4.2 | 6.3, 8.0 |
| 81 | No | For a lone play | 5.9, 4.6 | 6.9, 9.1 |
| 81, of the conductor's coordinator | Yes | For a lone play | 4.2, 4.4 | 8.0, 7.6 |
| 64, of the conductor's coordinator | No | Yes | 4.6, 3.7 | 7.5, 7.5 |
| The same | Yes | No | 5.2, 5.3 | 8.9, 9.5 |
| 64 | Yes | No | 3.6, 4.2 | 6.1, 7.9 |
| 64 | No | No | 4.2, 3.7, 3.8, 4.1 | 6.3, 6.4, 7.3, 7.0 |
| **64, kept** | **No** | **Yes** | 4.2, 3.6 | 6.3, 6.3 |

Two runs of a variant prove little, and seeds differ in their work. But neither the wider crews nor the early lotteries showed a gain, so both were taken out.

## What stands in the way

A single rehearsal is about four times its limit.

| Obstacle | The measurement | What might remove it |
|---|---|---|
| Each of 65 exchanges waits for its slowest seat, and for every coordinator. | 1.3 s from half to the last, even with spares. A seat's two copies mostly share a coordinator, whose stalls then hold both. | Workers that dial their conductor directly |
| A wider crew does not bring the middle troupe sooner. | Half took 1.1 to 1.4 s with 122 troupes, and 1.3 to 1.5 with 64. | The same, and fewer points |
| The cast | 0.4 s, and 0.7 to 1.2 in `twenty-million` | Casting on a guess of where the play begins |
| Two censuses are read in turn. | 0.55 s of adding up, against 0.43 in 42831560. Sharing it among the coordinators has shown no gain. | Sheets that can be summed; or else remove `census/portion.go` |
| The lottery with the most load has twice the work, and 87 exchanges. | 4.6 to 5.9 s of a `go` | Counting that load without playing every course |
| An inventory is read, sent and checked in turn. | About 5 s before the claim, beside a rehearsal of 2.3 | Overlapping the three |

## Wrong guesses

- **That idle workers make a wider crew free.** The coordinators pay for each troupe, and theirs is the path that every exchange takes.
- **That the tail was stalls, which spares would cut.** Much of it is uneven speed and the coordinators' own delays.
- **That 700 runs in the journal made registering slow.**
