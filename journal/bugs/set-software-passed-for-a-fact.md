# `--set software` on signals outranked the operator

Found by: reading the code.

**How it showed.** A PowerDNS without the new key became an Unbound that had signalled it, and validated.

**Cause.** `software` was an exception to the rule that a signal's settings are guesses.

**Fix.** The exception is gone.

**Test.** `TestSoftwareThatWasSetOnSignalsOutranksNoOther`.

**Cost.** None.
