# Parted coordinators resumed a run for ever

**Found by** a test by hand, with relays that cut two coordinators apart. The small one had a large worker, and the large one a small worker.

**How it showed.** A run that fitted neither side was halted and resumed 17 times in 50 s, with two entries in its journal each time.

**Cause.** A halt names only what the last leader lacked. The other side had more of that, and resumed the run although it had itself failed for want of something else.

**Fix.** A coordinator remembers the memory with which a run and its seeds last failed under it, and resumes them only with more than that too. Adding the halts up in the journal would not do, since either side exceeds a part of the sum.

**Test.** `TestCoordinatorsThatAreCutApartEachTryAHopelessRunOnce`.

**Cost.** A coordinator that restarts tries once more.
