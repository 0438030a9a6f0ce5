# A retracted look still rewrote a row's candidates

Found by: random histories of every field.

**How it showed.** After an update and its retraction a candidate lacked `observed_at: null`. No verdict differed.

**Cause.** Retracted looks counted as a reason to derive the looks anew.

**Fix.** Only those that were taken from the registered row do.

**Test.** `TestARetractedLookLeavesNoTraceInTheCandidates`.

**Cost.** None.
