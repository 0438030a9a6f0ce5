# An approval covered a date on which the step was no go

Found by: a check of clients' records against the promises.

**How it showed.** A reason was approved for an assumption. The revocation was then saved three weeks early, as a `no-go` (approval-covers-no-go-date).

**Cause.** Any reason answered the objections of the date, and approvals were compared only by its text.

**Fix.** A date with further objections has a longer seal, which the step and its approvers must name.

**Test.** `TestADateWithFurtherObjectionsHasItsOwnSeal`.

**Cost.** A step on another date waits for its forecast before it is refused, so that the refusal names everything.
