# A seed's run showed performed steps as a forecast

Found by: the review of d138f83.

**How it showed.** It also warned of evidence after the next step, and suggested a `step` that is refused.

**Cause.** The ledger saves no step in a seed's run, and readers took it as it was stored.

**Fix.** `service.Shown` gives readers such a run as far along as the run that it belongs to. The ledger and `runs --json` are as before.

**Tests.** `TestASeedsRunAgreesWithItsRun`, `TestAStudyOfASeedsRunEndsWithTheNextStep` and `TestASeedsRunHasThePastOfItsRecord`.

**What else was tried.** At first the result of a study of such a run was refused as stale, since it named the steps that readers see. Naming the stored position instead kept it on show after a step that changed no input. The ledger now checks it against the position that readers see.

**Cost.** One more read of the journal for each view of a seed's run. A program that keeps a study for one must name the steps of the run that it belongs to.

**A tester of the fix found** that a seed's run showed saved steps, but refused a branch after them. The branch now takes those steps itself, on the dates of the run that it follows. `internal/cli/testdata/other_seeds.txtar` shows it.
