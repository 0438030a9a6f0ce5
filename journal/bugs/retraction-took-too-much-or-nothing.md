# A retraction took too much, or nothing

**Found by** tests of a real rollover's record through the command line.

**How it showed.** Taking back a wrong row also took an earlier row's equal value, and the switch became a `go`. A retraction of a registered value, or one with a mistyped date, was confirmed and did nothing. A blank software stayed after its row had gone.

**Cause.** Nothing said which row had given a fact, and a registered value counted as retracted already.

**Fix.** Each fact has the number of its row among those of its date. A retraction takes that row's facts, or some cells of a row, and is otherwise refused. It costs inventory format 4. In format 3, rows of one date still count as one. A first attempt did not store an update that repeated the registered row, so its retraction took that row. Such an update now leaves a mark.

**Tests.** `TestARetractionTakesJustItsOwnRow`, `TestARegisteredValueCanBeRetracted`, `TestARetractionThatMatchesNothingIsRefused`.
