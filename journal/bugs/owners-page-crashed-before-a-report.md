# The owners' page crashed before the first report

**Found by** a test in a browser, which failed once in several runs.

**How it showed.** The page of owners gave an empty reply while a run had no complete report. The test mostly passed, since the page loaded when it was asked for again.

**Cause.** The cache weighs each ranking by its owners, and the ranking of such a run is nil.

**Fix.** That one weighs nothing.

**Test.** `TestOwnersBeforeTheFirstReport`, which asks only once.

**Cost.** Not measured.
