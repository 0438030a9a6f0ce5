# Four answers denied a write that was saved

Found by: tests of the journal, the clients and an upgrade.

**How it showed.** A revoked operator's withdrawal got 403. A `rehearse` that was repeated after an upgrade exited 3. A sweep that had saved its run exited 2 on a full disk. A very old repeat got an internal error.

**Cause.** Each was worded by code that could not know: the guard against revoked keys looked up only paths under `/v1/runs`, a resumed run compared its model as an input, and exit codes were settled before the output was written.

**Fix.** Withdrawals are looked up too. The exit code is settled when the command ends. Where the ledger cannot tell, it answers 503 with the code `other-model` or `forgotten`, on which a client stops asking.

**Test.** `TestARevokedKeyIsToldThatItsWriteWasSaved`, `TestAWriteThatMayHaveBeenSavedIsNotRefused`, `TestACommandThatHasSavedARunNeverBlamesItsInput`.

**Cost.** `rehearse` under the name and seed of an older model's run exits 4, even with other files.
