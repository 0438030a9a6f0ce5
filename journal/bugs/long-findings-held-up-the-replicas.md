# Long findings held up every replica

Found by: `core/s13-large-record-stops-catching-up`, which no longer got through its setup in 900 seconds.

**How it showed.** Saving 30 looks of 500 KB took 113 s, where d9cac0c3 took 3. The replicas spent that in applying the writes.

**Cause.** Since all looks stand, each write compares every pair. Each comparison rewrote both messages with a regular expression.

**Fix.** Two messages are rewritten only if they agree up to the words after which they may differ. The answer is the same.

**Guessed wrong.** The first timeout was put down to a crowded machine.

**Test.** `TestLongDeparturesAreToldApartWithoutRewritingThem`, `TestLooksDepartAlikeJustIfTheirGistsAreEqual`.
