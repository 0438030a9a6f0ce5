# A rehearsal printed and saved a `--performed` date that it did not use

Found by: the review of d138f83.

**How it showed.** In a branch, `publish` was said to be on 1 May, and the switch nine days later was a go.

**Cause.** Only a real rollover moves a step to that date.

**Fix.** A rehearsal refuses any date but the planned one, and says how to move the step. Using the date would change the plan, so that the `rehearse` which began the run could no longer resume it.

**Test.** `TestARehearsalTakesNoDateThatItWouldNotUse`.

**Cost.** A script that gave such a date now exits 2.
