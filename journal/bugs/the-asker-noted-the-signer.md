# The asker, and not the host, noted an export's signer

Found by: a black-box test of the operator's tools.

**How it showed.** An export failed from a folder that was mounted read-only beside `up`. One that was asked for with `--cluster`, from nodes that a console ran, no longer verified after a rotation.

**Cause.** Every command with `--data` wrote the signer's key down, and no other did.

**Fix.** The replica that has its key only in memory notes it, as it signs.

**Test.** `TestTheHostNotesItsSignerWhoeverAsks`.

**Cost.** None.
