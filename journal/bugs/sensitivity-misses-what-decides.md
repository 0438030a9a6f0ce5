# `sensitivity` missed a promise, a flood, and all that lay ahead

Found by: tests that follow the advice.

**How it showed.** The one promise behind a go had "no effect". A share that overloads a site was minor. After a back-out nothing turned the decision.

**Cause.** It rounded the complying owners up, screened each group under a fixed load, and counted past phases.

**Fix.** Compliance counts whole owners, and the worst break their word first. The screened assumptions are rehearsed together, and halved if they do more than expected. Past phases are left out.

**Test.** `TestTheOnePromiseBehindAGoIsFound`, `TestAShareThatHarmsByItsLoadIsNotMinor`, `TestARealRolloversPastDoesNotCount`.

**Cost.** A screened study of a plan with capacities takes 2 to 32 more rehearsals. Two loads that cancel out can still hide each other.
