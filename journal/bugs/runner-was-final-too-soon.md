# A runner was taken for final before its last fetch

Found by: `TestTheWholePlayContradictsNoneThatWasCutShort`, input 501713, one of 3,000.

**How it showed.** One try was missing from one second, so the shares from there on were not the plain scheduler's. The first rehearsal of the job was right. Only the next, with a warm automaton, was wrong.

**Cause.** A player skips a resolver's probes and its other fetches up to one horizon, and logs them as two series. A full log shortens the run to the end of the series that filled it. Here that was the second, which ended before the first. The runner took that end for its last event, and became the actor's base while a fetch was still ahead of the frontier. After a flip, nothing told of that fetch again.

**Fix.** The player notes the end of each series that it tells, and no run is shortened to before that.

**Test.** `TestARunnerOfAShortenedRunKnowsItsLastFetch`.
