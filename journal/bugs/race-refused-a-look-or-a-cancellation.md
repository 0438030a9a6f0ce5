# A race alone refused a look or a cancellation

Found by: tests of the journal on real processes.

**How it showed.** Of two equal looks at once, the second got 409. Cancelling a sweep while its first run was deleted got 404, and the sweep went on.

**Cause.** Looks were missing from the writes that can add their words. A sweep's cancellation was addressed to its first run.

**Fix.** An overtaken look adds its note and nothing else. The first try forgot that case in `bringsWords`, and crashed the replicas. The cancellation's subject is the sweep, and it looks again if that run has gone.

**Test.** `TestTwoEqualLooksAtOnceKeepBothNotes`, `TestASweepIsCancelledWhileItsFirstRunIsDeleted`.

**Cost.** None.
