# A run was blamed for a job that came and went

Found by: a review of the cost of [an earlier fix](run-was-blamed-for-one-that-had-ended.md).

**How it showed.** Only in a test. A job of 60 MiB was told that it needs more than 100, because another had begun and ended within the guard's collection.

**Cause.** A collection counts all that is allocated while it runs.

**Fix.** While the guard judges a job that is alone, no other try begins.

**Cost.** When memory is short, new work waits for one collection.

**Test.** `TestAJobIsNotBlamedForOnesThatComeAndGoWithinACollection`.
