# A `go` with nearly all its margin rested on one lucky lottery

Found by: a tester (the fixes of load).

**How it showed.** 21,000 PowerDNS resolvers asked two sites that can serve 24,000. Either hardly anybody fails, or clumps form and 300 to 1,400 users fail for good, against a limit of 210. That happened in 24 of 40 lotteries. Yet five seeds of twenty were a `go`, four of them on one lottery.

**Cause.** One lottery was enough if its harm was under a quarter of the margin. That takes harm to vary smoothly, but here it tips over.

**Fix.** From the first phase in which the solver finds that clumps may form, a `go` must stand in 4 to 16 lotteries, like one that a few large resolvers decide.

**Test.** `TestAGoWhereClumpsMayFormDoesNotRestOnOneLottery`.

**Cost.** Such a `go` takes up to sixteen times as long to play. What comes in one lottery of six is still missed by sixteen about once in twenty times.
