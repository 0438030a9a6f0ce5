# An opaque resolver with a candidate that never ran was a go

**Found by:** the review of d138f83.

**How it showed.** A resolver known to be off for a whole phase left it undecided. With a second, healthy candidate the phase was a go.

**Cause.** The tally counted offline users by the merged record's cause, which was `opaque`, and saw no failure in any candidate.

**Fix.** `Tally.AddPartlyOffline` puts it in doubt throughout, in the engine and in the run that plays every query.

**Test.** `TestACandidateThatNeverRanLeavesThePhaseOpen`.

**What was guessed wrong.** The first fix forgot that limits may leave `offline` out.

**Cost.** None.
