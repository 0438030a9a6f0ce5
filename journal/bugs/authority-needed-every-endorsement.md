# The authority needed every old endorsement

Found by: a review, and then a test on real processes.

**How it showed.** A folder that d9cac0c3 had rotated twice, and that lacked its first endorsement, still worked with that release, but no longer with this one.

**Cause.** Certificates now [bring all endorsements](founders-were-not-called.md), and each was read as if it were needed.

**Fix.** Only the latest is. The chain ends before the first that is missing.

**Test.** `TestAnAuthorityNeedsOnlyItsLatestEndorsement`.

**Cost.** Survivors cannot reach an image from before the missing endorsement. The key that signed it is gone.
