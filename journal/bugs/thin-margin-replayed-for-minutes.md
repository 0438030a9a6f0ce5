# A thin margin was replayed for minutes

Found by: a tester who timed the slowest random case on the real program (thin-margin-replays-for-minutes).

**How it showed.** 942 resolvers over eight hours took 90 processor seconds.

**Cause.** The bound on replays counted resolvers, whatever each cost. And in each of 15 further lotteries, each cache had all its clients played twice, up to eight times for each phase.

**Fix.** The bound [counts simulated work](../luck-without-a-list.md). One such inquiry serves all phases, plays a client's own hour only if the other harms it, and is held twice in a further lottery. `judge.Headroom` finds most doubts harmless without going through the phase.

**Tests.** `TestReplaysAreBoundedByTheirWork` and `TestHeadroomFindsEveryBreak`.

**Cost.** A phase whose replays would take over about ten processor seconds is now `undecided`, where it could be a slow `go`. Large populations get more.
