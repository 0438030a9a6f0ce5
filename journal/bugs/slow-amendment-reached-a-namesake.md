# An amendment that began on a rehearsal was saved in the real rollover that took its name

Found by: testers (core, clients).

**How it showed.** While `amend` read or uploaded a large file, the run was deleted and made anew. The new run got the rows for good.

**Cause.** The command took the journal's version only when it sent the write, which was after the deletion.

**Fix.** A command remembers each run as it first read it. Before any write to that name, it takes the version and then checks that the run is the same.

**Test.** `TestAWriteStaysWithTheRunThatItsCommandHasRead`.

**Cost.** One more read for such a write.
