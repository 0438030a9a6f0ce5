# Second 0 stood for "not set"

Found by: `TestMovingTheStartChangesNoRecord`, case 9310110.

**How it showed.** From a later start, an Unbound behind two caches failed for 4,755 seconds in place of 4,756.

**Cause.** Seven dates in a resolver's state used 0 for "not set". Six of them were moved to second 1 if they fell on the plan's start. Here the caches fell silent in that very second, so the client shunned them for one second less. The seventh, the end of a hold-down in doubt, would have begun again.

**Fix.** They have a type, `when`, whose zero value is no second.

**Test.** `TestMovingTheStartKeepsEachSecondOfAFailureBehindAChainOfCaches`.
