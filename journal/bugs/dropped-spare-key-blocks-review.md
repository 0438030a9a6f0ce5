# Dropping a spare key stops the review of the logs

Found by: a tester of the gate's fixes.

**How it showed.** A log was saved with `--key` for a spare K3, which an amendment then dropped. Every later gate said: "part of the record cannot be checked".

**Cause.** The run keeps the names of its tags, and the review refused one that the plan no longer had.

**Fix.** The review takes only the names of the plan's keys.

**Test.** `TestLogsAreReviewedAfterASpareKeyIsDropped`.
