# Revoking the last signer panicked

Found by: a tester who rehearsed slips at the ceremony on the real program (revoking-the-last-signer-panics).

**How it showed.** A valid plan that revokes its only signer, with an excepted cause and sites a few minutes apart, stopped with "index out of range". No phase got a report.

**Cause.** `World.LeftBehindIn` walked forward to the next era with a signer, without a bound. Where there was one, it read the plan's future. The generators of the property tests drew only steps that a careful operator would take, and no `except`.

**Fix.** It stops at the era that it was asked about.

**Tests.** `TestRevokingTheLastSignerIsANoGo`. `Case.Unwise` puts any valid action into a step, and excepts causes. Without the fix, 11 of the 56 inputs of `TestEveryPhaseOfAnUnwisePlanGetsAReport` fail. A third of the inputs near the margins are unwise too.

**Cost.** None.
