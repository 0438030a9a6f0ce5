# A run was blamed for the memory of one that had just ended

**Found by** reading the guard, in search of the cause of [a halt at 6 MiB](../fault-test.md).

**How it showed.** Only in a test. Two jobs of 60 MiB shared a budget of 100. If the first ended during the guard's last
collection, the second was told that it needs more than the budget. A run would have used up one of its three tries, or
gone on with fewer threads. A reader of records would have been refused.

**Cause.** A collection counts what was in use when it began. The guard asked only afterwards whether a job was alone.

**Fix.** A job is blamed only if it was alone before the collection too. Otherwise the guard looks again.

**Test.** `TestAJobIsNotBlamedForOneThatEndsDuringACollection`, which also demands that a job that is too large is still
given up.

**Guessed wrong.** That this halted the crowd. Those runs halt one by one too, and a counter that was compiled in never
saw the race in crowds of other inputs.

**Cost.** In that case the guard acts one look later. A job that both begins and ends within one collection still goes
unnoticed. To wait for a collection without any other job would let a stream of small ones keep the guard from acting.
