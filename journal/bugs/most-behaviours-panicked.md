# A resolver with the most behaviours panicked

**Found by** `TestARevisionGivesWhatARoundWould`, in 2 of 100 fresh cases, and then cut down to five rows on the real program. bc7b93fe has it too.

**How it showed.** The rehearsal stopped with an index out of range. A client with two candidates lay below tiers of caches whose settings had changed several times.

**Cause.** A resolver may have 255 behaviours of its own, and one more stands for the forecasts that have no room. The engine had 255 accounts.

**Fix.** It has 256. A behaviour's number still fits a byte, and no rule changes.

**Test.** `TestAResolverWithTheMostBehavioursAndAForecastIsJudged`.

**Cost.** One more account for each thread.
