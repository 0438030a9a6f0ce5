# Fault schedules at a distance

**Problem.** With `-round-trip`, `TestSchedules` found no violation, but failed for want of an acknowledged step, and `TestBooks` never ended at 600 ms. Was that the system, or the tests?

## Could the system do better?

Five replicas at 200 ms lost power six times, while a step waited. The last time:

| | Measured | Least under the start-up rule |
|---|--:|--:|
| The last replica hears a peer: its start, a connection, the peers' revoked keys | 1.0 s | 0.7 s |
| It has listened | 3.5 s | 3.2 s |
| Pre-vote, vote, and everybody's marker | 4.5 s | 4.0 s |
| Who is revoked, and the step | 5.9 s | 5.0 s |

The other five steps took 6.0 to 7.3 s, on a very crowded machine. So a quarter might be gained, in small pieces of the code that keeps revoked keys out. [Leaving out the whole listening](restarts-and-elections.md) gained more, and still no step at 200 ms with seed 1. In that seed's schedules, all five replicas are hardly ever up and in touch for four seconds. Nothing was changed in the system for this.

A calm `amend --update` at 600 ms takes 18 round trips from beside a follower, and 33 from a region without a replica. Its calls there follow one another, and by a rough count 21 would be the least. The clerks of `TestBooks` gave each try at most 19, so one of them repeated its command for ever: 824 tries of updates had no answer.

## What changed in the tests

Nothing does on a near network.

| | Before | Now |
|---|---|---|
| Up to twelve schedules, until a step is acknowledged | 10 s each | The same |
| If none was | The test fails. | Those twelve again, with each second longer by 24 round trips. Once one has a step, another of 10 s follows under load. |
| The audit after the faults | One run after another | All at once, with the same reads and the same patience |
| The longest try of a clerk | 3.3 s and 13 round trips | 3.3 s and 40. Tries are still cut short at random. |

**The demand for progress is weaker.** The silence before an election, the listening and a restart do not stretch, so stretched faults meet far fewer elections and starts. The step must still be acknowledged before a schedule ends, and all the old faults and checks stand. The old demand is shown to be impossible only at 600 ms. At 80 and 200 ms an ideal journal has a few chances, so the failure there stays an open weakness of the listening.

Near replicas need about a second for an election, a rehearsal and a step. The 24 is a second guess at what distance adds to those, made of allowances: 5, 12 and 7. Measured, they are about 4, 9 and 5.

A first version stretched all schedules but the first. Somebody else checked it, and found that it had lost eleven dense schedules, and that no dense one met an acknowledged step.

## Every run

With that first version, the table gives the schedule in which the first step was acknowledged, with seeds 1 and 2. The machine had 32 cores. Above a load of 300, a census of 0.1 s took up to 2.5 s, and even **near** replicas had no step with seed 1.

| Round trips added to a second | Load | 80 ms | 200 ms | 600 ms |
|---|---|---|---|---|
| 0 | 110 to 430 | None, and seed 2 passed | | |
| 12 | 80 to 360 | None, and seed 2 passed | 12th, 3rd | Stopped after six, 2nd |
| 24 | 330 to 490 | None, none | Both stopped after eight | 5th, 5th, and the audits ran out of time |
| 24 | 90 to 180 | 3rd, 2nd | 3rd, 2nd | Stopped after one, to change the audit |
| 24, and the audits at once | 90 to 180 | 3rd, 1st | 3rd, 2nd | 3rd, 2nd |

Twelve was the first guess, and counted only the rehearsal. The finished test was run once at each distance, with cores of its own, and passed:

| First step, with seeds 1 and 2 | 80 ms | 200 ms | 600 ms |
|---|---|---|---|
| In the dense schedules | None, 6th | None, none | None, none |
| In the stretched ones | 3rd | 3rd, 1st | 2nd, 1st |

So the old test would have failed five of those six.

One of the two audits that ran out of time reported **14 violations**, such as a branch that "is not in the journal". It had read 87 of 117 runs, and the checker takes an unread journal for an empty one. The replicas were started again from their folders, and the journals were read and added to the record. All 14 went. Four new ones each compared an entry with itself, which the saved record had shortened, under the same hash. No other record had a violation, but for the reports that `TestBooks` never got.

`TestContests` passed with both seeds at all three distances, unchanged. `TestBooks` did with the longer tries, at 600 ms in six minutes. `TestDistantReplicas` passed. All three have one schedule of 10 s, so at 600 ms most of their writes end after it.

## Where a failover's time goes

At 200 ms, with 1% loss and one slow disk of five, which leaves a bare majority:

| | Least | Usually about |
|---|--:|--:|
| Silence, until the first replica stands | 0.9 s | 1.0 s |
| Pre-vote and vote | 0.4 s | 0.5 s |
| The write, through the new leader | 0.4 s | 0.5 s |

Each packet that is lost on the way adds 0.4 s, unless it is a vote or an acknowledgement, which travel twice. 1,000 scripted failovers took 1.75 s in the median and 2.6 s at most. The slowest real ones were [split elections](bugs/false-alarm-split-the-next-election.md). A shorter silence would cost false alarms, which a crowded machine has already.

| `TestADistantLeaderLasts` | Load | Elections in ten minutes | Failovers |
|---|---|--:|---|
| Before that fix | 110 to 440 | 0 | Eleven in 1.9 to 2.7 s, and **one in 4.6 s**, of two terms |
| After it, beside eight other clusters on about four cores | 120 to 490 | **13** | **Four of ten in 3.6 to 5.1 s**, and then it was stopped |
| After it, with cores of its own | 90 to 180 | 0 | Eleven in 1.7 to 2.5 s, and **one in 4.3 s**, of two terms |
| With [a second fix](bugs/late-heartbeat-split-the-election.md), likewise | 180 to 480 | 0 | Twelve in 1.8 to 2.3 s. The run passed. |

With every vote logged, at a load of 80 to 490, 17 of 90 failovers took over 3 s before the fix, and 17 of 30, on fewer cores, after it. Their logs show processes that stood still for tenths of a second, so they say little about the fix. Side by side with cores of their own, 2 of 30 took over 3 s before both fixes, and none of 30 after them, the worst 2.84 s. That is too few to prove a gain.

The command's waits in `distant_replicas.py`, in round trips at 80, 200 and 600 ms:

| Load | `report`, of 4 | `rehearse`, of 12 |
|---|---|---|
| 110 to 430 | **15, 16, 5** | **33, 32**, 10 |
| 100 to 180, while eight clusters started beside it | 4, **9**, 4 | 6, **14**, 10 |
| 100 to 130 | 4, 3, 3 | 9, 9, 6 |
| The same, with a calm `report` of 0.5 s | 0, 1, **5** | 8, 9, 6 |
| The same | 4, 3, 3 | 9, 11, 6 |

## Afterwards

The weaker demand for progress [was taken back](checking-the-changed-tests.md). A run above that passed only by a stretched schedule now fails for want of a step.
