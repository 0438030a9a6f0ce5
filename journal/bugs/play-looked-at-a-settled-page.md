# The play looked at a page that it had settled

Found by: `TestTheFutureReachesNoPhaseOfAnyKindOfInput`, with seed 5501221.

**How it showed.** The rehearsal panicked with "index out of range [-1]".

**Cause.** To decide whether to go on watching, `site.watch` looked at the page before the horizon. If the play had reached the horizon, that page was gone.

**Fix.** A page that is gone counts as not watched. That choice only sets the pace.

**Test.** That one, which keeps the seed.
