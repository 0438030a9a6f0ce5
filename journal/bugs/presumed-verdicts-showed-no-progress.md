# Verdicts that began beside the play showed no progress

**Found by** the fault test `TestManyWorkers`, before any release had the bug.

**How it showed.** On 40 workers a run's progress stood at 70% for over a second, and then was 100%. The test kills a coordinator between 64% and 80%, and found the run ended.

**Cause.** [A presumed round](../rounds-on-small-machines.md) told nobody how far it was, since it may be thrown away.

**Fix.** It counts for the verdicts' part of the whole, during the play and after it. If it is thrown away, the progress waits for the play to catch up, and is at most a quarter ahead.

**Test.** `TestPresumedVerdictsMoveTheProgressBeforeAndAfterThePlayEnds`. The fault test is unchanged.

**Cost.** The fix costs nothing.
