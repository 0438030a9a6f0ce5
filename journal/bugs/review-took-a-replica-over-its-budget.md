# The review of saved logs took a replica over its budget

Found by: a black-box test of a cluster.

**How it showed.** With 30 daily logs of 500,000 sources and one update, a report took a replica to 523 MiB of its 192.

**Cause.** The review waited its turn among the large writes, but did not run under the guard of memory.

**Fix.** It does now.

**Test.** `TestAReviewAtTheGateKeepsToTheBudget`.

**Cost.** A replica that is too small for the review says that part of the record cannot be checked, so the step needs a reason or a larger budget. 28 logs of 100,000 sources pass with 256 MiB, and not with 160.
