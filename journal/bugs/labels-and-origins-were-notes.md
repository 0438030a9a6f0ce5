# A sweep showed another's label, and a trial lost its past

Found by: using the console in Chromium, on the tutorial and on the record guide's back-out.

**How it showed.**

- A remedy was swept as it is, and then its run with `+0d,+39d`. The second sweep's page said "as planned, go", although the plan is a `no-go`.
- A what-if of a remedy fell from "From back-out on: Go" to "No-go at switch" once the remedy's run was deleted, or a performed date corrected. Its performed steps could then be moved.
- The comparison of a remedy with its record called both a `no-go`.
- A sweep of `24h,1d` said "Only 1 of its 2 variants began".

Looking for the same mistake found more. Every run of `remedy` or `sensitivity` was "as planned". A screen, which plays against a root that drops nothing, was a plain `go` under its date. Two sweeps of different runs got one name if their variants had the same plans. A sweep whose console was killed stayed "computing", although embedded nodes compute nothing that nobody waits for. The lists did not say which decisions came from an earlier model.

**Cause.** A variant's label was the note of its run's first entry, and sweeps share runs. A trial's origin was a name at the start of a note, followed anew on each page. A sweep's counts were parsed from its name.

**Fix.** They are [data of the run](../origins-as-data.md). What does not say what it stands for gets no label.

**Tests.** `TestEachSweepHasItsOwnLabelForARunThatTheyShare`, `TestARunThatDoesNotSayWhatItStandsForGetsNoLabel`, `TestAScreenIsNoGoAndAnAmendedRunLosesItsLabel`, `TestATrialKeepsItsPastWhateverBecomesOfItsOrigin`, `TestAListedDecisionNamesAnEarlierModel`.
