# A key of long ago skipped the hold-down

**Found by:** a reading of the admitted limits, and a case for each.

**How it showed.** Resolvers without TCP validated with a key nine days after a step first let the key set through. The switch was a `go`.

**Cause.** A key of over a year counts as always published, and everybody began with it.

**Fix.** Unless a fetch succeeds before the first date, such a key is unsure until a hold-down has run. Simulating from the publication was rejected for [its cost](../origin.md#what-went-wrong).

**Test.** `TestAKeyOfLongAgoIsUnsureWhateverKeptItAway`, `TestAKeyOfLongAgoIsNotLearnedFromRepliesThatNeverArrived`.

**Cost.** Those resolvers are `unknown`, although most surely fail.
