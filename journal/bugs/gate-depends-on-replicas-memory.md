# A small replica objects to a healthy record

Found by: a tester of the gate's fixes.

**How it showed.** After one update of 500,000 rows, a replica with 96 MiB refused `revoke`: "part of the record cannot be checked".

**Cause.** [The search for earlier help](help-before-bad-news.md) held 131,072 rows at once.

**Fix.** It counts the harm among 16,384 at a time, and takes all at once only if that may cost a `go`.

**Test.** `TestAHarmlessUpdateIsLeftOutAFewRowsAtATime`. `TestAnUpdateOfAllRowsHidesNoFewThatJustExceedTheMargin` guards the sum.

**Tried first.** [A sample](gate-slows-updates.md) was enough with a limit of 1%, but not with 0.001%.

**Left open.** Where the harm may cost a `go`, a small replica can still object although a large one would not.
