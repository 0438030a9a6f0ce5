# A later end of the plan changed whether a drifting clock tolerates an expired set

**Found by:** reading the code.

**How it showed.** A failing Knot may hand on a set for 20 hours after it has expired on day 31, and an Unbound tolerates 24. One whose clock drifts by 500 ppm validated on that day in a plan of 35 days, and was `unknown` in one of 400.
So extending a plan changed an earlier phase.

**Cause.** `toleratesExpiry` allowed for all the drift until the plan's end, in either direction.

**Fix.** It allows for what a fast clock has gained by the time that the copy has gone. A slow one only tolerates more.

**Test.** `TestALaterEndChangesNoToleranceOfExpiry`.

**Cost.** Within model 4. The rule was never released.
