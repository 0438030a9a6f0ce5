# The plan's start dated a missing key

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** Knots with K2 in their image, off from its publication to the switch, validated. With a start 200 days earlier they failed.

**Cause.** Knot forgets a key that is missing for 120 days, and that timer began at the plan's start.

**Fix.** No input says since when a running resolver has had the key. So for a program that forgets within a year, the timer does not run, and the key is unsure until a hold-down has. Unbound's 366 days still count from the start, which the manual now says.

Counting from the publication was rejected, since that turns the `no-go` into a `go`. The first try let two Knots validate that had failed: all unsure keys shared one hold-down, so a key that was published later became sure too soon.

**Test.** `TestAKnotMayHaveForgottenAKeyThatWasShippedEarly`, `TestEachUnsureKeyNeedsAHoldDownOfItsOwn`.

**Cost.** Such a Knot is not counted as trusting the key until 30 days after its publication.
