# A no-go exited 0 if it was amended at the end of the wait

Found by: the review of d138f83.

**How it showed.** `rehearse` and `step` printed a report in which nobody was computed, and exited 0.

**Cause.** They judged the latest report, and not the one that they had waited for. A blank phase has no limit to break.

**Fix.** They read the run again after the report, and wait again if its head has moved.

**Test.** `TestANoGoThatIsAmendedDuringTheWaitIsStillRefused`.

**Cost.** None.
