# Two sound looks at once ended the approvals

Found by: a black-box test of the clients.

**How it showed.** Two `watch --traffic --once --save` ran at the same moment and found no jump, but the seal changed.

**Cause.** The later one had weighed the record without the earlier, so the ledger assumed that the objections might have changed.

**Fix.** A missed look counts only if it has jumps, or if a departure stood that it could lift.

**Test.** `TestTwoLooksAtOnceChangeTheSealOnlyIfJumpsWereMissed`.

**Cost.** None.
