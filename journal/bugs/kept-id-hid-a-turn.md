# A no-go `revoke` could be renamed past the gate

Found by: a tester (core).

**How it showed.** An amendment gave the id `revoke` to a checkpoint that stayed a no-go, and revoked the key in a new step that was a go. Once the checkpoint was past, that step needed no reason.

**Cause.** A phase at stake was followed by its id alone, and the one with that id never became a go.

**Fix.** An irreversible step counts as dropped if its id passes to a reversible one, so the remaining steps answer for it.

**Test.** `TestAStepThatKeepsOnlyItsIDHidesNoTurn`.

**Cost.** Log format 4.
