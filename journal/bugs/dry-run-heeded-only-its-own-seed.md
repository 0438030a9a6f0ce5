# A dry run said `go` for a step that is a `no-go` on another seed

Found by: a tester (operator's tools).

**How it showed.** With `--seeds`, `step --dry-run` exited 0 where the step itself exited 3. d138f83 was right.

**Cause.** A regression from giving all views one ruling. `report.Decisive` found its phase again by the step's name, which the reports of all seeds share, so it returned the first.

**Fix.** It finds the phase by its decision and reason too.

**Test.** `TestADryRunHeedsEverySeed`.

**Cost.** None.
