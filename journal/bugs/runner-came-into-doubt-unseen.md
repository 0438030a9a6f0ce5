# A runner came into doubt without its flood

**Found by** CI's 400 plays: `rollover/27` had another share than the plain scheduler.

**How it showed.** In a lottery with the most load, a site was offered about 1% too little after a switch. No record rests on that lottery, but a `go` does.

**Cause.** A runner keeps each date of its state in 32 bits. Eight of those dates are stored with a bias of 2^36, and were clipped. So a resolver that was made again from its runner took the hold-down of [an unsure key](knot-kept-an-early-key.md) for long over. It was in no doubt after the switch, and so lacked the flood that such a lottery counts. The other seven dates belong to forwarders, which are no runners.

**Fix.** A runner keeps the second for which each date stands.

**Wrong guesses.** The first was that day's change to drawing in a troupe; bisecting ruled it out. The second was that a runner came into doubt by a fetch of its own, and the first fix made no runner of a resolver with an unsure key. That hid the fault. A trace showed that no runner ever takes such a step, so that exception is gone.

**Tests.** `TestARunnerKeepsTheDateOfAnUnsureKey`, and that case in CI's comparison of 400 plays.
