# A write outlived its authority

Found by: a test on real processes.

**How it showed.** An approval that a paused replica held was saved after `rotate --finish`, and an irreversible step passed on it.

**Cause.** A command named only its sender's own key.

**Fix.** It names the issuer's too, and the ledger checks both.

**Test.** `TestASenderWithoutTheRightNeitherWritesNorHinders`.

**Cost.** One more key in each command.
