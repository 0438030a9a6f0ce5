# Only some settings had a past

**Found by** tests of the admitted limits and of verdicts, through the command line.

**How it showed.** A later `updates`, a new program or a 17th value erased an earlier failure, and the run became a `go`. In a gap between two dates, a cache's clients failed or validated although that was open. A change in mid-gap could be worse than at either end, and was missed.

**Cause.** A list of ten fields had a history, of 16 values and one program. The rest was dropped. A change was tried at two moments, and clients met only one of those.

**Fix.** Each earlier setup is a behaviour that holds for a time, and the accounts are spliced. A client has a behaviour for each of its caches'. Restarts are tried every 15 days. What cannot be simulated is in doubt. It costs time: every client of a changed cache is simulated twice or more. Making such a cache opaque in the gap was not built, since a harmless change of buffer would put all its clients in doubt. Earlier caches are not simulated, since they could form a loop with later ones. Two settings of one resolver are not tried in every order.

A test of the first fix found three more false `go`s. An earlier setup stopped counting although it had missed a revocation, or after 45 days for which the resolver was off. A new program started afresh only at the end of its gap. The same caches in another order also counted as a change.

**Tests.** `TestCachesInAnotherOrderAreNoChange`, `TestAnEarlierSetupCountsUntilItsKeysAreSettled`, `TestAnEarlierSetupCountsForItsOwnTime`, `TestNoNumberOfValuesErasesAFailure`, `TestAVerdictInAGapHoldsForAnyDayOfChange`.
