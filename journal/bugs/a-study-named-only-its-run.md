# A study named only its run

**Found by** using the console in Chromium on real rollovers that were amended, and on runs that were deleted and made again.

**How it showed.**

- A sweep still said "sweep of r2, as planned, go" once r2 was a `no-go`, or another run. A branch named the namesake too.
- A sweep on other seeds than its run's showed `go` for an `undecided` run.
- `sensitivity` said "go" for a real rollover whose past was a `no-go`. A what-if with a higher limit made that past a `go`.
- The screen of a variant that overload breaks was a plain "Go".
- A sweep that had lost a run said that it never began. The question before a deletion counted runs that stay, and named no other sweep.

Looking for the same mistake found that `size` left the past out in silence, that `backout` left the other seeds out, that `remedy` looked at the past of one seed, and that a result could be kept with a namesake on other seeds.

**Cause.** A trial or a variant kept its run's name and nothing else, and each page worded its own caveats.

**Fix.** They also keep a stamp of the run's state, and the record's own ruling on its past. `internal/journal/scope.go` compares those with the run as it stands, and its sentences go into reports, results and pages alike.

**Options.** The journal's versions would tell a trial's age without a stamp. But sweeps share runs, so a variant can be older than the run that was swept. What an earlier release made has no stamp, and says that its run may have changed.

**Tests.** Those in `internal/console/scope_test.go`, and `TestARealRolloversPastDoesNotCount`.

**Cost.** The report of a trial reads one more run. The stamp is no part of the hash chain.
