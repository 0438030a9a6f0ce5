# With several seeds, each view had its own decision and step

Found by: the review of d138f83.

**How it showed.** Half a rehearsal was a plain "Go". The list said "no-go at switch" where the banner named revoke and the tables showed switch as a `go`. A forecast was not marked, a seed without a result was "the worst", and a cancelled forecast left a green banner alone. `cancel` said that it had nothing to cancel while it cancelled the seeds. A tester (clients and connectors) also found that `report --phase` showed only the run's own seed, and passed a forecast off as saved.

**Cause.** The report went by the seed with the least margin, the list by the first step, and the tables by the run's own seed. A missing report counted as an undecided phase.

**Fix.** `report.Ruling` decides a phase on all seeds, and then any set of phases. Every view takes its decision and step from it. What is known goes before what is missing.

**Tests.** `internal/cli/ruling_test.go`.

**Cost.** A report with several seeds gains `across_seeds`. `report --phase --json` leaves a phase that is yet to come in `forecast`. In Go, `Report.Ruling` replaces `WorstSeed`, `SeedsReason`, `SeedsForecast` and `SeedOf`.

**A tester of the fix found** that `diff` gave the own seed's decision as the run's, that `owners` and its page listed nobody for a no-go without naming the seed, and that `sweep` paired its worst decision with an earlier, undecided phase. They now keep to the ruling, and name the run of the seed that decides. `internal/cli/testdata/other_seeds.txtar` shows it. The `blocked_by` of a sweep is now the first phase with its decision.

**A tester of the fix found** that `diff` then took any branch for a remedy if only another seed spoiled the `go`, since a branch has no other seeds. The earlier run's decisions now leave out the other seeds that the later run lacks, and `diff` says so. The later run keeps its whole ruling, so that it is never called a `go` against its report. `other_seeds.txtar` shows it.

**A tester (core) found** that leaving seeds out made `diff` call the earlier run a `go` against its report, with no word of it in JSON. Each decision is now that of its report, and `on_other_seeds` marks a difference that only unshared seeds make. The same script shows it.
