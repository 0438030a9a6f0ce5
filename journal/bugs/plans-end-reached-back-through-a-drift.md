# The plan's end reached earlier phases through a drifting clock

Found by: the property test that changes a plan's future, in 1 of 5,000 inputs.

**How it showed.** After a play had ended, a client of a failing cache was `fails` or `unknown` by the length of the plan, under one key.

**Cause.** A clock's drift is bounded from the origin to the plan's end. `tooOld` applied it to sets from before the origin too, where a slow clock is far ahead, and the bound decided how many of those it looked at.

**Fix.** A lapse that ends before the origin does not count. The input passed on newer code by chance, so it was traced on the code that showed it.

**Test.** `TestThePlansEndReachesNoPhaseThroughADriftingClock`.

**Cost.** None.
