# A signal that went to a prefix could not be retracted

Found by: a tester of the fix for [matching sources](sources-are-matched-three-ways.md).

**How it showed.** A signal went to the row of its /24. Once its address had a row too, the same file was refused with `--retract`.

**Cause.** A retraction was matched by the present rows, and not by where its facts are.

**Fix.** It goes to the prefix if that has the facts, and the address's own row never had them.

**Test.** `TestASignalIsRetractedFromThePrefixThatGotIt`.

**Cost.** A retraction of signals reads all ids once more. A prefix does not keep which address sent a signal, so a neighbour's equal row takes it back too.
