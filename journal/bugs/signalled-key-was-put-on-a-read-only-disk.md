# A signalled key was put on a read-only disk

Found by: a tester (clients).

**How it showed.** With `--set state=read-only`, a source that signalled both keys and restarted later validated, although it may have had the new key only in memory.

**Cause.** The signalled keys became `learned`, which is the stored state.

**Fix.** A source that is imported as read-only by the day of its signal gets a further candidate, which loses its state.

A tester (clients) then showed the same through `amend --update`, where only the stored row knew of the disk. The update now adds the candidate too. A first attempt gave the candidate with fixed anchors such a twin as well, which turned a read-only BIND's failure into `unknown`.

**Test.** `TestASignalledKeyMayNotBeOnAReadOnlyDisk`, `TestAnUpdatePutsNoSignalledKeyOnAReadOnlyDisk`.

**Cost.** Such sources are `unknown` after a restart. The candidate is added only with the signal, so not if a later update makes the row read-only.
