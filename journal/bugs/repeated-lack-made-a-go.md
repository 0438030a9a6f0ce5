# News that a key was still lacking made a go

**Found by** tests of a real rollover's record through the command line.

**How it showed.** A signal lacked the new key 49 days after it came out. A row that said the same a day later made the resolver validate.

**Cause.** The stuck candidate was added only if the last look was a signal, and a look without keys counted as knowledge of them.

**Fix.** A resolver may be stuck for as long as no look shows the key that a signal lacked.

**Tests.** `TestALackThatIsRepeatedStaysInDoubt`.
