# A second look at the distant journal, and at its tests

Somebody who had not written [it](distant-replicas.md) read its code, and every change to the fault tests since 0b60904d.

## The code

| Part | What was traced | Found |
|---|---|---|
| Streams | Each batch is admitted like a new call. Receipts cannot outrun their batches. Any message may be lost or repeated. | [Calls to removed founders](bugs/reminders-never-came-from-afar.md) timed out from afar. |
| Saving | What leaves before a write, failed writes, a commit index without a write, and Raft's restart while one is under way | No lost write. Checkpoints were still encoded and restored on the loop, and no longer are (eb966236). |
| Polls | Answers for an earlier poll or boot, a deposed or rolled-back leader, a roster that changes meanwhile, twins | No stale read |
| Sessions | Lost answers, a replica that is cut off or whose disk hangs, a recovery in between, the list of revoked keys | No stale read. A command may miss what others saved after it began, as documented. |
| Elections | Logs of real failovers | [A slow disk's pre-vote](bugs/slow-disks-pre-vote-cost-elections.md) cost whole terms. |

While a checkpoint is encoded nothing is applied, so point 21 had to hold a change of members back then too.

## The tests

| Change | Judgement | Done |
|---|---|---|
| `TestTroupesAreCastTwice` | **Weaker.** It no longer froze all workers, so that the same ones are cast again. A "moving troupes" from before its freeze ended that at once. | It has both stories, and waits for a new cast. |
| Its planted bug | It now doubles a vacant range, where it heard a late answer. An answer is kept with its seat, so the old one cannot be planted in a line. | Nothing |
| `TestARetryDoesNotCountOrSolveAgain` | It refuses more assignments of the census, and demands the same four shards. | Nothing |
| `TestFreezesKeepToTheBudget` | Stricter than its case in the peak, the number of freezes and the reports. It is a twenty-fifth of the size, and by [its own record](freezes-on-a-budget.md) misses one of the case's two bugs when that is planted alone. A unit test has that one. | Nothing. Its planted bugs were not run again. |
| The relay's `weight` | It keeps the same writes above the same limit. | Nothing |
| Repeated results | More kinds are repeated. | Nothing |
| Timeouts of clients, and the simulation's patience | They grow only with a round trip, which is 0 in every earlier test. | Nothing |
| The simulation's audit of majorities | Comparing versions differs from comparing voters only if two changes lead back to the same ones. | Nothing |
| Its faults | Two more kinds make each other one a tenth rarer. | Nothing |
| The paced links of the transport's tests | The same rates, for pieces of a stream | Nothing |
| 1,000 blobs for 500, and a backup in place of a read | They set the same scene, now that checkpoints are taken aside. | Nothing |
| The spin model's `confirmRead` | It lost a condition on boots, so it checks more. | Nothing |
| `TestDistantReplicas`, which is new | A step is saved before its schedule, so it does not show progress amid faults. It asks no questions of the last run. | See [restarts](restarts-and-elections.md). |

## Where it stands

On a quiet machine, in three runs at each of 80, 200 and 600 ms, `report` added 3 or 4 round trips and `rehearse` 6 to 10. On the crowded one, a single run gave 5, 9 and 5 for `report`.

| `TestADistantLeaderLasts` | Elections in ten minutes | Failovers |
|---|--:|---|
| At a load of 55 to 90 | 0 | Eleven in 1.9 to 2.3 s, and **one in 3.08 s** |
| At the lowest priority, and a load of 115 to 165 | **3** | Twelve in 1.8 to 2.4 s |

So neither run passed as a whole, and it was never run on an idle machine. That the second was starved is likely, but was not shown. At that priority `TestSchedules -round-trip 80ms` had no step acknowledged with either seed, even while peers vouched.

With the vouching reverted, `TestDistantReplicas` passed at all three distances, and one seed of `TestBooks` at 80 and 200 ms. At 600 ms that **failed**: its load had not ended within a `-patience` of five minutes, half of what the README gives. Nothing else was violated. `TestContests` was not run at a distance. [Both were taken up later](schedules-at-a-distance.md).
