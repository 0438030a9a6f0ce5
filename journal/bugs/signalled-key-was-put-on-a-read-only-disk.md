# A signalled key was put on a read-only disk

Found by: a tester (clients).

**How it showed.** With `--set state=read-only`, a source that signalled both keys and restarted later validated, although it may have had the new key only in memory.

**Cause.** The signalled keys became `learned`, which is the stored state.

**Fix.** A source that is imported as read-only by the day of its signal gets a further candidate, which loses its state.

**Test.** `TestASignalledKeyMayNotBeOnAReadOnlyDisk`.

**Cost.** Such sources are `unknown` after a restart. The candidate is added only at the import, so not if a later update makes the row read-only.
