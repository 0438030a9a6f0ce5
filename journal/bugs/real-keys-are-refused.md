# A record could not be given its real keys

Found by: tests that follow the advice.

**How it showed.** `watch` asked for the real keys, and `amend` refused them with advice that it refused too.

**Cause.** Any change to a key in use counted as a change of the past.

**Fix.** A shape may become a real key of that shape.

**Test.** `TestAShapeMayBecomeARealKeyOfThatShape`.

**Cost.** None.
