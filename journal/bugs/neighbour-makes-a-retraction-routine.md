# A neighbour's signal makes a retraction routine

**Found by** a tester who ran 200 random orders of signals, late rows and a retraction on the real program.

**How it showed.** Two addresses of a large prefix signalled a lack of the new key on one day. One signal was retracted, and the other address then showed the key. The forecast became a `go`, and the revocation needed no reason. Without the retraction it needed one. In 42831560 the retraction is not routine.

**Cause.** `World.NotRoutine` compares a prefix's facts as if one sender had given them all, so the neighbour's equal signal stands in for the retracted one. But [each sender's lack counts by itself](../senders-of-a-prefix.md).

**Still open.** No fix was tried. The retraction itself still needs its reason, and is in the journal.

**Test.** `TestANeighboursSignalMakesNoRetractionRoutine` is marked as expected to fail.
