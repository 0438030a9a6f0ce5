# A back-out used evidence of what it undoes

**Found by** a script that kept the record of a healthy rollover, and asked `backout` after a look that followed the revocation.

**How it showed.** A return to K1 in place of the revocation "broke" a resolver that trusted K1 at that moment.

**Cause.** Both branches have the run's population. Its look showed K2 alone, which only the real revocation explains.

**Fix.** There is no way back from before the run's latest evidence, and the answer says so. For a saved step that counts from the start of its day, since a date without an hour may mean any moment. If a real rollover's next step has slipped past its evidence, the back-out moves to that evidence.

**Options.** An earlier version of the population would lack later corrections of earlier facts. Cutting each resolver's facts at a date would give the full answer, but needs a stored population for each moment, and only serves a back-out that can no longer be made. Refusing only after a revocation would still take an owner's repair, which the failure prompted, as given.

**Test.** `TestABackOutUsesNoEvidenceOfWhatItUndoes`.

**Cost.** One more reading of the rows. A back-out in hindsight needs a rehearsal of the files as they then were.
