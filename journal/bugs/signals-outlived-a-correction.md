# Signals that were compared with a mistyped date stayed good news

Found by: a tester (operator's tools).

**How it showed.** `publish` was recorded with day and month swapped. A log in which nobody had the new key was saved as no lag, since the hold-down seemed to be running. After the correction the same log lagged by 100 points, but `revoke` needed no reason.

**Cause.** A finding keeps only its verdict, and nothing outdated it.

**Fix.** After a correction to an earlier date, the findings for later days ask for a reason until each key is compared again: on the same day, or on a later one that could lift a lag. The same log counts as news then.

**What the first fix missed.** A tester (the gate) opened the gate in three more ways: a step that is first entered with an earlier date than planned, a later log that is inconclusive, and one from after the step.

**Tests.** `TestSignalsAreOutdatedByAnEarlierDate`, `TestSignalsAreOutdatedByAStepThatIsEnteredLate`, and a new case in `TestTheGateAsksForAReasonJustWhereTheManualDoes`.

**Cost.** One more `observe --save` after such a correction. The refusal and the dry run name it, but the report does not.

**Not changed.** A newer population or model outdates no finding. That would ask for every log again after each update, and an update that turns a phase is marked anyway.
