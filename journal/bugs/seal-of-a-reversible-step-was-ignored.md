# A reversible step or a correction was saved whatever seal it named

Found by: the developer, while fixing the empty `--seal`.

**How it showed.** An operator read the seal before `revoke`. An amendment then made that step reversible, and it was saved with the old seal, on reports that its operator had not read.

**Cause.** Only the gate compared seals, and only an irreversible step goes through it.

**Fix.** The service refuses such a request, where it also checks `inputs`. The command fills in the present seal only for the step that would rest on it, so that a race cannot refuse another.

A tester of the fix found that the exact repeat of a saved correction was refused, since the correction had itself changed the seal. Its seal and `inputs` now count only if it would change the run.

**Test.** `TestASavedCorrectionAgainSucceedsWithWhatItNamed`, `TestNoStepOrCorrectionIgnoresItsSeal`.

**Cost.** A script that passes an old seal with a reversible step is refused.

**A tester (core) found** that a correction to the same date with a new note still passed with any seal, and added an entry. Only one whose words are saved already now counts as a repeat. `TestOnlyTheExactRepeatOfACorrectionPassesWithAnOldSeal` shows it.
