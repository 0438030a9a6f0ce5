# The minute in which a grace ends counted only in part

Found by: the review of d138f83.

**How it showed.** With `for: 45s` and a grace that ends at half a minute, a whole minute over the limit was a `go` (grace-ends-within-minute). The manual says that this whole minute is outside the grace.

**Cause.** The judge counted only the seconds after the grace. The test's own definition made the same mistake, so the two agreed.

**Fix.** The frame rounds the grace's end down to the clock minute. The definition in `decide_test.go` now follows the manual, which makes it stricter.

**Test.** `TestTheMinuteInWhichAGraceEndsIsOutsideIt`.

**Cost.** None.
