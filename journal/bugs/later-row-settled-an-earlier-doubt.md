# A later row settled an earlier doubt

**Found by** random histories of every field, 32 times in fewer than 10,000.

**How it showed.** A resolver was `unknown` at the switch, and validated there after a row that was dated months later.

**Cause.** Signals were read by the latest way of updating, so a later `manual` put the signalled keys into the image. Two values of one date were candidates only if that date was the last.

**Fix.** A signal is read by how the resolver may have updated on its date, and shows no new key if a silent program may have run then. An earlier dispute puts its time in doubt.

**Tests.** `TestALaterRowSettlesNoEarlierDoubt`, `TestASignalIsReadByTheProgramOfItsDate`.
