# A move after a recovery never spread

Found by: a black-box test of the operator's tools.

**How it showed.** A coordinator was moved, the cluster was recovered, and it was moved again. Nobody learned its new address, so no run finished.

**Cause.** A recovery begins each count of moves anew. The running coordinator told the recovered replicas its old count, so its next move did not look later.

**Fix.** A move names its era, and counts only in that.

**Test.** `TestAMoveOfAnotherEraIsNotCounted`.

**Cost.** None.
