# Evidence that was entered before its date escaped the gate

Found by: the review of d138f83.

**How it showed.** It needed no reason after another early row was corrected, if it was dated before the plan's start, or after an irreversible step that counted as a drill. A timely dry run passed, and the step was then refused.

**Cause.** The run kept one date for all evidence, and cleared it too readily. Every step that was dated ahead counted as a drill, and so did every timely dry run.

**Fix.** Before an irreversible step without a reason, the service looks through the run's populations for a resolver whose evidence came early and was never given an earlier date. The refusal names it. The ledger notes the populations that came without any, so a sound record reads none. A dry run is a drill's only if the last saved step is ahead too. A set of dates in the ledger was rejected: it cannot tell whose date was taken back, and knows nothing of what format 3 forgot.

**Test.** `TestEarlyEvidenceNeedsAReasonExceptInADrill`, `TestTheGateAsksForAReasonJustWhereTheManualDoes`.

**Cost.** Log format 4. Such a step may read each population that has entered since the first early evidence, and all from before the upgrade. In a drill whose earlier steps are past, the dry run is refused although the step would be saved at once.
