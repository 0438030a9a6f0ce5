# A correction's late approval outlived its take-back

Found by: a black-box test of a cluster.

**How it showed.** The approval was held up, its take-back was refused, and it then arrived and let the correction through.

**Cause.** A take-back for a saved step was accepted only if an approval already stood.

**Fix.** It is refused only if the step, or a correction of it, was saved with that sender's approval, since then it may come too late. That sender can take a further approval back only once it has arrived.

**Test.** `TestATakeBackForASavedStepIsRefusedOnlyIfItComesTooLate`.

**Cost.** None.
