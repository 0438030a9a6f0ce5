# A damaged list of revoked keys was taken for an empty one

Found by: a test of the operator's tools on real processes.

**How it showed.** With `authority/revoked-keys.json` cut short, `rotate` kept a leaked authority in office, and `recover` let a revoked key save a step.

**Cause.** The list counted as a mere copy of the journal's. But both commands work without the journal.

**Fix.** A list that cannot be read stops the command. The members' copies are added to it, so deleting the damaged file loses nothing either.

**Test.** `TestAListOfRevokedKeysIsNeverTakenForEmpty`.

**Cost.** None.
