# A short guess hung the run

Found by: `TestConductors`, before any release had it.

**How it showed.** Both rehearsals stood at 90% for ever, with all their lotteries played and judged.

**Cause.** A lottery that is played ahead goes only through the last phase that wants it. `needsSwings` asked it about every open trial, also those of later phases, and panicked while it held the confirmation's lock. The panic was kept as that guess's error, and the other guesses then waited for the lock.

**Fix.** A lottery needs no swings for a phase that it does not reach.

**Test.** `TestConductors`, whose phases want different numbers of lotteries.
