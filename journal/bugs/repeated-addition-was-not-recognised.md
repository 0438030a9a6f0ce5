# A repeated addition or finding could be saved again, or refused

Found by: the review of d138f83.

**How it showed.** A file with only mends was added anew by each repeat. The repeat of any other addition was refused after four more changes. That of `observe --save` was refused if an amendment had come in between.

**Cause.** Mends have no names that could be taken. The search for the first copy stopped after four populations. A finding was checked against the run's inputs before the journal was searched for it.

**Fix.** An addition of mends that the run has changes nothing. The search goes through the whole history, and skips the changes in which nothing grew. A finding that is saved succeeds whatever the inputs are now. `observe --save` waits for a forecast that is being computed, and compares again after an amendment.

**Test.** `TestARepeatedAdditionSavesNothingHoweverLate`, `TestEachWordingOfAFindingIsSavedOnce`, `TestAFindingIsComparedAgainAfterAnAmendment`. The fault test no longer excuses a refused repeat.

**Cost.** Refusing an addition can take as long as all the additions since its ids were taken. If a run is stopped before it has any report for its new inputs, `observe --save` has nothing to compare and is refused.
