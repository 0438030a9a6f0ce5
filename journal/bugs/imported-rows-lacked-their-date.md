# Imported rows lacked their date, and an undated copy got the benefit of the doubt

Found by: the review of d138f83.

**How it showed.** Rows without state, with built-in anchors or with validation off had no `observed_at`. Without `--observed`, a state that had not been written for months was healthy once the plan had begun.

**Cause.** Only two paths set the date, and an undated copy was judged as of the plan's start.

**Fix.** Every row gets the date. An undated state that would be stuck today has `assumed: updates`.

**Test.** `TestAnUndatedCopyThatWouldBeStuckTodayIsMarked`, `TestAnImageIsNotTakenForAllThatWasTrusted` and the check in `fixtureRows`.

**What went wrong on the way.** Dating every row made a healthy BIND without its state fail at the switch, because its image then passed for all that it trusted. So the date is left off what follows RFC 5011 from an image that lacks a published key.

**Cost.** None.
