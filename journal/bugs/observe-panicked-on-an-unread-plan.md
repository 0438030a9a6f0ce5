# `observe` panicked when an earlier plan could not be read

Found by: the fault test.

**How it showed.** Under faults, `observe --save` ended with a nil pointer.

**Cause.** The new rule about loosened limits went through the earlier plans before it looked at the error of reading them.

**Fix.** It returns the error first.

**Test.** `TestBooks`.

**Cost.** None.
