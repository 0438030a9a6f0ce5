# A promise that had slipped still held from its first date

Found by: a lead about what an operator cannot do.

**How it showed.** A bank promised K2 by February, and then by June. The switch of May stayed a `go`, and the first promise could not be retracted.

**Cause.** Mends were only ever appended, and all of them applied. `--retract` took only inventories.

**Fix.** As a resolver is drawn, a mend loses each key, install and setting that one below it promises from a later date. So an amended run equals a fresh run of the same files. A later mend with a larger share is a second stage, and takes nothing. `--retract` takes a file's mends, owner by owner.

**Rejected.** Letting the latest date count in any order is simpler to say, but then no promise could be brought forward, which is what `remedy` asks of an owner who is late. Comparing whole mends misses an owner who postpones only one of two things.

**Left as it is.** A retracted promise leaves no mark in the population, so to retract it again exits 2 and saves nothing.

**Tests.** `TestAPromiseThatHasSlippedHoldsFromItsNewDate`, `TestAPromiseIsRetractedForTheOwnersThatAFileNames`.
