# A run that was carried over could never get its new signer's date

Found by: a tester (operator's tools).

**How it showed.** A real rollover began under d138f83, with `published_since` for a key that already signed. After `amend --new-model` it was a `go`, and `revoke` was saved without a reason. The same files in a fresh run were a `no-go`. An amendment from the very file that began the run was refused for changing `initial`, a back-out too.

**Cause.** Earlier releases dropped that date before they stored the plan. The [fix of the reader](start-of-plan-changed-verdicts.md) kept it, so the file no longer matched the stored plan.

**Fix.** An amendment may date an initial signer that has no date. A stored date still cannot change. The upgrade step says to give the plan's file.

**Test.** `TestAnAmendmentMayDateAnInitialSignerOnce`.

**Cost.** Nothing stored shows that a date was dropped, so a run whose file is not given again goes on without it.
