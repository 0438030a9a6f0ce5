# A trial of a trial forgot the real rollover's past

Found by: a test of the console as its user.

**How it showed.** After a back-out, a remedy's trial was a go from then on. A further What if on it said only "No-go at switch", a phase that was over. So did its sweeps, and its remedies postponed the performed switch.

**Cause.** The headline looked only one run back for a real rollover. The forms and studies did not look back at all.

**Fix.** `sweep.Past` follows the chain of trials. The headline, What if, Sweep, `remedy`, `size` and `sensitivity` all ask it.

**Test.** `trialsLeaveThePastOut`, in the console's browser tests.

**Cost.** A trial's page reads the journal and plan of each run in its chain. Deleting one of those runs breaks the chain, and later trials are then judged as a whole.
