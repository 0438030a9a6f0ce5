# A second's load depended on its own drops

**Found by:** one of 600,000 random cases for the reference scheduler.

**How it showed.** The reference scheduler found two queries in its trial of a second, and then one.

**Cause.** A resolver's schedule and a mend both started it in that second. What the second start sent depended on whether the first had been answered.

**Fix.** It starts once, after the mend.

**Test.** `TestNoSecondsLoadDependsOnItsOwnShares`. Its input is now kept in files: a new setting had changed what the generator draws, which looked like a fix.

**Cost.** None.
