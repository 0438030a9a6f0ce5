# A cue that waited for its turn stopped other plays

Found by: tests of many plays on one small worker, on real processes.

**How it showed.** With six plays on a worker of 80 MiB, some that fit alone stopped for memory.

**Cause.** A cue takes its troupes before it asks the guard. If memory was short, it waited with them before its first try. The guard counts only tries as holding memory, so it blamed each play that came to the front.

**Fix.** A cue drops its troupes whenever it has to wait, as an interrupted one does.

**Cost.** The leader casts those troupes again.

**Test.** `TestACueThatWaitsForItsFirstTryHoldsNoTroupes`.
