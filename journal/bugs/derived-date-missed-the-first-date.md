# A date that no fact gave was left out of the first date

Found by: the test of random records, with seed 9000098.

**How it showed.** After an update, a sealed report lacked a failure of 2 seconds that a fresh run of `journal --inputs` had.

**Cause.** All timers are drawn from the run's first date. To find it, only those updated chunks were opened whose facts had an earlier date. But a derived row can have a date that no fact gives: when dated software replaces undated, the row says that the old one ran at the plan's start. The written row moved the first date there, and the stored one did not.

**Fix.** The bound on the facts' dates is deleted. Every derived chunk is opened.

**Tried first.** The leader's revision of earlier results was suspected, but a whole run of the stored inputs gave the sealed report too. A test of 300 random series of updates passed without the fix, so it was not kept.

**Test.** `TestAnUpdatedRosterHasTheFirstDateOfItsFiles`.

**Cost.** Each process derives all updated chunks once for each new population. With 300,000 rows that had all been updated, and no cluster, an update of one row took 1.8 s of processor time against 0.3, and `explain` 0.8 s against 0.07. Each was timed once.
