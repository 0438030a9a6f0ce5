# Lines that were put into a state by hand counted as trusted keys

Found by: a tester (clients), with the real programs.

**How it showed.** A host validated after the new key's DS had been appended to Unbound's state, even while that key was pending there. Real Unbound gave errors, in one release or both. So did a Knot whose read-only file marks the key as pending or revoked. An Unbound whose state says `;;REVOKED` above whole keys did not validate at all.

**Cause.** Any line without a mark was trusted, `;;REVOKED` counted only in an empty file, and Knot's marks only in a tracked one.

**Fix.** Such a DS is a doubt, unless the state trusts its key anyway, and so is `;;REVOKED` beside keys. Knot's marks count in every file.

**Test.** `TestOnlyWhatTheProgramTakesCounts`.

**Cost.** Such an Unbound is `unknown` in every phase, until its state is copied again after a probe. What it does with the DS while the old key still signs was not tried.
