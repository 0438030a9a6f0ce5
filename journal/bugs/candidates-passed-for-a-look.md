# Dated candidates without keys passed for a look

Found by: reading the code.

**How it showed.** A resolver had lost its state and failed. A later row that only listed its candidates gave it its old keys back.

**Cause.** Any dated row with `candidates` repeated the last look.

**Fix.** It does so only if a candidate speaks of keys.

**Test.** `TestDatedCandidatesWithoutKeysAreNoLook`.

**Cost.** None.
