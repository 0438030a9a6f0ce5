# A posted jump passed for calm

Found by: a tester of the HTTP interface.

**How it showed.** A look was posted with one small jumping source. That source then got a third of the users, and `revoke` needed no reason.

**Cause.** A posted look keeps no list of jumps, and the gate took that for an empty one.

**Fix.** Such a look is a departure once the population changes or the margin is narrower than its limit, until a later look. One without any jump names the empty list, so it can be weighed again.

**Test.** `TestEveryObjectionHasTheOneMargin`.

**Cost.** A program that posts looks with jumps needs a fresh one before an irreversible step.
