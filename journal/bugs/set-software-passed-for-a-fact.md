# `--set software` on signals outranked the operator

Found by: reading the code.

**How it showed.** A PowerDNS without the new key became an Unbound that had signalled it, and validated.

**Cause.** `software` was an exception to the rule that a signal's settings are guesses.

**Fix.** The importer lists such a value under `assumed`, and it stands only against another guess. A first attempt also took the software in a table of sources for a guess.

**Test.** `TestSoftwareThatWasSetOnSignalsOutranksNoOther`.

**Cost.** None.
