# A refused step could change its run

Found by: the review of d9cac0c3.

**How it showed.** Two ledgers with the same commands had other records, depending on their checkpoints.

**Cause.** `Ledger.step` noted the last decisions before it found a report missing.

**Fix.** `Ledger.admit` decides on the step before anything changes.

**Test.** `TestWholeRecordsDependOnNoCheckpointAndNoRefusal`, which draws every command.
