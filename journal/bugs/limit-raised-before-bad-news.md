# Limits that were loosened before the bad news opened the gate

Found by: the developers' list of known gaps.

**How it showed.** Raising a limit and then entering a failing bank needed no reason. The other order did (limit-raised-before-bad-news).

**Cause.** An amendment was judged only by the phases that were no `go` when it came.

**Fix.** Each `go` is held to the limits of every plan since a reason last answered for them, by the bounds in its report.

**Test.** `TestAGoIsHeldToTheLimitsThatTheRunHasHad`.

**What failed.** The first fix left the margin of signals at the raised limit, which hid a lag. `TestEveryOrderOfWritesGivesTheSameObjections` found that in 15 of 200 records. `observe` and `watch` now go by the strictest limit too. At first any reason ended the earlier limits, even a needless one: `TestAReasonForSomethingElseKeepsTheEarlierLimits`.

**Not taken.** Computing the run again under each earlier limit would be exact, but every report would wait for that.

**Cost.** After a limit is loosened, a large failure within a grace can make a reason needed although the old limit allowed it.
