# `--set anchors` settled a digest without being listed

**Found by** following each place where the importer of hosts reads the user's word.

**How it showed.** A host's DS record could be matched to the plan only by its tag, so the row was opaque. With `--set anchors` naming that key it was healthy, and `stated` was empty, so the gate would take it for an observation.

**Cause.** `stated` listed values that differ from the cell. This one left the cell alone, and took away a candidate.

**Fix.** The place that gives up the doubt lists `anchors`.

**Test.** `TestADigestThatCannotBeComparedMayBeWrong`.
