# A phase's `needed` and `peak_at` depended on later steps

Found by: the review of d138f83.

**How it showed.** An amended run's baseline needed 5,361 where a fresh run's needed 7,297. In another its `peak_at` was two seconds off.

**Cause.** `allowForEarlyTries` took the longest tries of all routes, even of those that have members only later. And routes were listed by their first class, so a later class changed the order in which floating-point load was added up.

**Fix.** Routes without load are passed over, and routes are sorted by their own key.

A later check of 3,000 inputs found that a play's count of events could depend on a later mend. Only a resolver with a mend remembers the last signers, and the play compared that too when it decided whether a client's fetch waits for a probe. It now leaves that out. The first guess, an alarm that goes off early, was wrong (`TestNoPhaseOfAStormDependsOnALaterOne/999`).

**Test.** `TestLoadDependsOnNoLaterClass`.

**Cost.** None.
