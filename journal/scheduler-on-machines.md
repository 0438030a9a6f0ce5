# The scheduler on 32 machines

## The question

One machine of 32 cores cannot show three things: whether a rehearsal gets quicker on eight times the cores, what processors of unequal speed and a real network do to a crew, and whether a sweep grows with the workers. The targets are stated for 32 workers of eight cores, in turns with 2c2f673d, so that is the smallest cluster that answers them. Four of those workers stand for the small cluster.

Two coordinators have eight cores each. Three replicas and the client have two each. Traffic goes through tunnels that use the machines' own cores, and processors differ by up to a factor of two.

## A first look, at bde1d629

Other tenants took up to half the busy time of some machines. The new build logged at debug level. Every run is listed, and equal seeds gave equal digests in both builds.

| | 2c2f673d | bde1d629 |
|---|--:|--:|
| `halvard`, seconds | 14.0, 9.1 | 8.2, 5.9, 7.2, 6.2, 4.5 |
| On four workers | | 9.0 |
| At 2% | | 25.2, 14.9 |
| A sweep of `halvard`, runs an hour | | 5,144 (32 runs), 7,421 (96) |
| On four workers | | 1,130 (8) |
| With ample capacity | | 24,472 (64) |
| On four workers | | 4,066 (16) |

The run with faults was void, because its script killed both coordinators.

- **The `go` waited for the lottery with the most load,** which has twice the work of the records' and got five workers. The records' had 16, and two guesses had ten. In one of the two runs neither guess was needed.
- Before its cast, that lottery took three censuses in turn to look for a calm: 1.0 to 1.5 s.
- The median troupe of 16 worked for 1.7 to 2.7 s, where an even split would be 0.3. The conductor's own time was 1 s, and 4 to 8 s with the most load.
- A calm run shed two or three slow workers, at 0.4 to 0.8 s each.
- The censuses took 1.0 s, a third of it in the leader's tally.
- One round of verdicts waited 0.6 s of its 1.1 for nine shards on a stalled machine.

## A second look, at 9409ded4

**The question.** The fixes that followed were never timed on machines. What does a `go` now wait for, and what does losing a tenth of the workers and the leader add? The cluster is the same.

| Seconds | `halvard` | At 2% |
|---|--:|--:|
| Every run | 5.6 (cold), 4.6, 4.2, 3.9 | 9.3, 8.4, 7.0 |
| Of one: the command, the claim and the censuses | 0.9 | 1.0 |
| The longest play | 2.4 | 6.4 |
| Of that, the median troupe | 1.3 | 2.9 |
| The rounds after it | 0.55 | 1.0 |

**Roofline.** The records' play has 35 core-seconds, or 0.3 s on its 120 threads. But it has 80 exchanges, and an empty one takes 6 to 10 ms through two coordinators and the tunnels. With the censuses, one round and the journal, this design cannot take much under 2 s here. A round of verdicts is 0.07 s of work, the median worker takes 0.15, and one stalled machine made it 0.5.

Losing three workers and the leader after 5 s gave 14.2 s. Of the six that this added, 1.1 went on waiting for workers that had died too. Three went on two early lotteries which the new leader did not take up, since it had too few workers at that moment. Both are mended (9f0d874f). Also, a relay no longer spends 0.09 s on merging 28 parts.

## In turns with the release, at b6db9c82

**The question** was that of the first look, after the work on the conductor. Equal seeds gave equal digests in both builds.

| Seconds, every run | 2c2f673d | b6db9c82 |
|---|--:|--:|
| `halvard` | 12.2 (cold), 5.8, 7.6, 5.5 | 6.6 (cold), 4.4, 4.7, 4.1 |
| At 2% | 24.1, 20.0 | 9.8, 12.7, 17.8 |
| At 2%, losing three workers and the leader after 3 s | | 10.4 |
| 64 seeds of `halvard` | | 34.1 |
| `remedy` of the README's example | | No option after 60 |

It was not. The release was quicker on these machines than on any before. The slow runs at 2% shed four to six workers although nothing had failed. Two plays had hired all 32, so there were no reserves, and the one with the most load ended with 32 troupes on 11 workers.

## Narrower crews, at a1c21dc5

**The question.** Do narrower crews do better, does shedding pay, and are the stalls those of memory that the host has taken back? One build took its settings from the seed, so the rows have different seeds. They took turns. The host stole 2% to 52% of a machine's busy time, and the median was 13%.

| Most threads for a play | `halvard` at 2%, seconds | The records' play | That with the most load |
|---|--:|--:|--:|
| 128 | 5.7, 7.8, 6.9, 5.6 | 2.6, 3.0, 2.3, 2.5 | 4.4, 6.5, 4.9, 4.1 |
| 96 | 9.9, 5.0, 6.2, 6.2 | 2.4, 2.4, 2.1, 2.3 | 7.4, 3.3, 4.4, 4.9 |
| **64** | 5.9, 4.7, 5.2, 5.1 | 1.9, 2.0, 2.4, 2.4 | 3.8, 3.3, 3.6, 3.8 |
| 128, and nobody is shed | 7.1, 6.8, 6.4, 7.8 | 2.3, 2.4, 2.9, 2.0 | 4.3, 4.5, 5.0, 5.7 |
| 96, and nobody is shed | 5.3, 4.9, 6.3, 10.7 | 1.9, 2.1, 1.9, 2.6 | 3.8, 3.0, 4.6, 6.0 |

A play now gets 64. It then has the quickest quarter of the machines, sheds none, and leaves room for the early lotteries. Fewer were not tried.

**A wrong guess:** that shedding was the harm. It was a sign of having to hire slow machines. Keeping freed memory (`GODEBUG=madvdontneed=0`) gave 4.7, 7.8, 6.9 and 5.2 s for the first row's seeds, which shows no clear gain.
