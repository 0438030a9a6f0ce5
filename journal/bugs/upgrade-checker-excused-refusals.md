# The upgrade's checker excused refusals by their words

Found by: reading.

**How it showed.** It passed any refusal that named a model, at any time and for any run, and some that followed from one. It took the older command line's refusals for unknown outcomes.

**Cause.** Each excuse was added after a failing run.

**Fix.** Every refusal is final. One passes only if the journal shows that its run was carried over later, the clerk was told why, and the write was saved when made anew. The clerks use the newer command line where the older cannot read a run. A registration that is said to be saved must be in the journal.

**Test.** `TestDoctoredUpgradesAreRejected` has a record for each condition.

**Cost.** None.
