# A retraction was saved although it missed the look that it was for

Found by following the guide to a record with the binary.

**How it showed.** `Bank,K2 K1` was sent to retract `Bank,K1 K2`. It was saved, the wrong look stayed, and the gate was open.

**Cause.** Facts were matched by their text, and one match, here the owner's, was enough for the whole row.

**Fix.** Looks are matched by their keys, and a row with any cell that was never entered is refused.

**Tests.** `TestOnlyARetractionTakesAFactBack`, `TestARevisionThatWouldMissItsFactIsRefused`.
