# A folder that was begun in 1970 gave no backup

**Found by** a tester of the operator's tools, with a wrong clock for the real program.

**How it showed.** Once the clock was right, every command on that data folder exited 4, and so did `backup`.

**Cause.** The authority is valid for 20 years either side of its making. `backup` did without one that was missing or damaged, but not without one that had expired.

**Fix.** An authority that is not valid now counts as lost. Commands say so with both years, and `backup` saves the runs.

**Test.** `TestAnAuthorityThatWasMadeUnderAWrongClockCountsAsLost`.

**Cost.** None.
