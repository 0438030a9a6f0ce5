# A default had no date

**Found by** reading the rules of evidence against the code.

**How it showed.** A later `clock_set_after` mended the past of a resolver that was registered with a date and a wrong clock.

**Cause.** An empty cell gave no fact, so the first value held from the origin.

**Fix.** In an operator's dated registered row, it is the default on that date. Random histories of every field then showed that only the last change of program was tried with a fresh state. Now each is.

**Tests.** `TestADefaultOfADatedRowHasItsDate`, `TestHistoriesOfEveryFieldKeepTheLawsOfEvidence`.
