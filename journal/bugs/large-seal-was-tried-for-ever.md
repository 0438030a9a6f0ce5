# Reports that were too large for one write were offered for ever

Found by: the review of d138f83, in the source.

**How it showed.** It was not seen. The largest offer that was reached had 9.5 of 15 MiB.

**Cause.** All of a run's reports went into one write, and a coordinator repeated one that was turned away.

**Fix.** A write takes as many as fit, and the next takes the rest. A report that fits no write stops its run, with the reason.

**Test.** `TestReportsThatDoNotFitOneWriteAreSealedInSeveral`, `TestAReportThatTheJournalTurnsAwayHaltsItsRun`.

**Cost.** None.
