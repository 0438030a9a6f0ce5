# A runner came into doubt without its flood

**Found by** CI's 400 plays: `rollover/27` had another share than the plain scheduler.

**How it showed.** In a lottery with the most load, a site was offered about 1% too little after a switch. No record rests on that lottery, but a `go` does.

**Cause.** A resolver in doubt counts with the most that it could send, so it is never made a runner in that lottery. But a runner with an unsure key comes into doubt at its first fetch after the switch. That needed [a Knot's early key](knot-kept-an-early-key.md), since nearly all other unsure keys come through caches, whose clients are no runners. The first guess was that day's change to drawing in a troupe; bisecting ruled it out.

**Fix.** Nor is one with an unsure key made a runner there.

**Test.** That case, in CI's comparison of 400 plays.
