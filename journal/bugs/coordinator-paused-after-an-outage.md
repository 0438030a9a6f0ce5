# A coordinator paused after an outage, or could panic

Found by: an earlier review (S14, S16).

**How it showed.** After 170 seconds without the journal, a run took 34 more. By reading, a run that ended just as a peer was lost could make the coordinator panic.

**Cause.** The pause after a failure outlasted the journal's return. An action that the lost peer had caused was taken under a later lock, when its run could be gone.

**Fix.** The journal's return ends such a pause. An action for a run that has ended is dropped.

**Test.** `TestTheJournalsReturnEndsAPauseThatItsAbsenceCaused`. The panic was never seen, and has no test.

**Cost.** None.
