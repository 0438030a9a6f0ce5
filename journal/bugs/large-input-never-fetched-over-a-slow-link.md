# A run never finished if one input took a coordinator over 5 s to fetch

Found by: a tester (core).

**How it showed.** With 2 Mbit/s from the replicas to the coordinator, a manifest of 2 MB never arrived, and `rehearse` exited 4. At 0.4 Mbit/s the same happened to a worker.

**Cause.** A coordinator gave each call 5 s and a worker each fetch 30 s, whatever the size, and every try began anew.

**Fix.** A coordinator's 5 s begin again whenever a slow body to or from the replica has moved (`parallel.WithStallTimeout`). That holds for all its calls, since a sealed report can be large too, and small calls wait behind large ones. A worker waits another 30 s if its link has brought 128 KiB in the last 30. The two runs now end in 12 s and 50 s.

**Tests.** `TestASlowAnswerOutlastsAStallTimeout`, `TestProbesAloneDoNotRenewAStallTimeout` and `TestAFetchWaitsForAsLongAsBytesFlow`.

**Rejected.** Time in proportion to size: the caller knows only the hash, and allowing for the largest blob would hold up every call that is stuck.

**Cost.** A call that is stuck at a replica lasts until 5 s after the last slow transfer with that replica.

**What the fix broke.** A tester (slow links) found that a seal which timed out threw the computed phases away, because the new time limit looked like the coordinator's own stop. The seal now asks for the cause. `TestOutcomesOutliveASealThatTimesOut` shows it.
