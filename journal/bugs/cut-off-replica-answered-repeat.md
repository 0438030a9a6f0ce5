# A replica that was cut off answered a repeat with a deleted run

Found by: the review of d138f83.

**How it showed.** For two seconds it gave status 200 and the run, whose deletion had been acknowledged.

**Cause.** With `since`, nothing waited for a quorum before the request id was looked up.

**Fix.** An id that is known is looked up again after a read barrier.

**Test.** `TestARepeatIsAnsweredOnlyWithAQuorum`.

**Cost.** One round trip for a repeat.
