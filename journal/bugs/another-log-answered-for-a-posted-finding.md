# Another log of its day answered for a posted finding

Found by: the author of the rule on saved lags.

**How it showed.** A finding was posted, and one of its sources was registered later. Any log of that day with as many sources ended the objection.

**Cause.** The finding did not say which log it came from.

**Fix.** `observe --json` names the day's signals by the hashes under which a run would keep them, and only those end the objection. `observe --save` keeps that list whole, even if the run has some of its lines. A finding that names none cannot be answered.

**Tests.** `TestOnlyItsOwnLogAnswersForAPostedFinding`. `TestOnlyLaterEvidenceLiftsASavedLag` now ends by giving each posted log by itself.
