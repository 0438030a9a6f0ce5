# `updates` from a table of signals had no past

Found by: random histories of every field.

**How it showed.** A resolver that was `manual` by that table counted as `automatic` from the origin once a later row said so.

**Cause.** Such a fact entered `settings_before` only if two other rows differed.

**Fix.** It always does.

**Test.** `TestAWayOfUpdatingFromATableOfSignalsHasAPast`.

**Cost.** None.
