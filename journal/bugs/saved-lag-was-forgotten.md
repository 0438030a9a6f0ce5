# A saved lag of the signals was lost to other findings

Found by: the review of d138f83, and for misdated signals a tester (core).

**How it showed.** `revoke` needed no reason after news about another key, after a chain of ever smaller logs, or if the logs were saved out of order. A log that was misdated into the future lifted every lag.

**Cause.** The run kept one finding, where the rule is about each lag of each key. Nothing looked at a finding's day.

**Fix.** `report.Standing` works the standing out from all findings, also within one log. A finding from the future lifts no timely lag, and one from after the step does not count for it. The API refuses keys and days outside the plan, which nothing could lift. An amendment, such as the one to a new model, restores a lag that format 3 had dropped. The first version saved a log's several lags in one entry with a new member. A tester saw that released clients would then write exports that never verify, so each lag now gets an entry.

A tester of the fix found that both kinds of news still lifted a lag in the same log, because `observe` saved only what stood at its end. `report.Summarize` now keeps each lag and the day that lifts it, and the ledger decides. A day that the run already has gets no second entry when the log has grown.

**Test.** `TestAGrowingLogSavesEachDayOnce`, `TestEachLagStandsForEachKeyInAnyOrder`, `TestOnlySignalsThatWereSeenBeforeTheStepLiftALag`, `TestALagThatFormat3DroppedStandsAfterTheNextAmendment`, and `TestTheGateAsksForAReasonJustWhereTheManualDoes`. That plays random real rollovers against a plain list of what was entered, and compares each cause of a refusal in both directions. 600 of them showed no difference.

**Cost.** Log format 4. Each lagging day of a log is an entry. `report.Signals.Then` is replaced by `report.Standing`.
