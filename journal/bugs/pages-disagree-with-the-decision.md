# Pages used another seed, ranking or past than the decision

Found by: tests of the console.

**How it showed.** A no-go led to a seed on which nobody failed. Owners had another order than `owners`. A real rollover's trials were all a no-go in a phase that was over. Search missed other spellings.

**Cause.** A page had one seed, sorted the owners again, and knew nothing of a trial's origin.

**Fix.** Each decision links to its own seed, and the record ranks the owners of each. A trial's first note, or its sweep's name, tells its past.

**Test.** `TestEachPhaseLeadsToASeedThatDecidedIt`, `TestOwnersAreRankedAsByTheCommandAndFoundByAnySpelling`, `trialsLeaveThePastOut`.

**Cost.** None.
