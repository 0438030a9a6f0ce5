# What was no evidence cleared a lack

Found by: two testers, with scripts on the real program.

**How it showed.** A cache that never signalled K2 was no lag, if one client lacked K2. A lag was lifted by a copy of the files without the state, by a log's line with the count 0, and by a sound signal beside one with only a foreign key.

**Cause.** Each place took the absence of bad news for good news.

**Fix.** Some signal must have a cache's own keys. A copy without its state is no observation for a lack. A line with the count 0 is no signal, and a signal without a known key lacks them all.

**Test.** `TestEveryObjectionHasTheOneMargin` and `TestTheGateFindsEachLag`.

**Cost.** A log that has only a stale client's signals of a cache's last day is a lag, until the next.
