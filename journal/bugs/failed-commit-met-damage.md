# Damage and a full disk together ended a replica with a memory fault

Found by: the developer, while fixing [the opening of a damaged file](damaged-tree-ends-process.md).

**How it showed.** A page was damaged after the file was opened, and a later commit found no room. The process died of `SIGSEGV`, without naming the file.

**Cause.** After a failed commit, bbolt walks the tree for its free pages, in a goroutine that `disk.guard` cannot reach.

**Fix.** bbolt logs the failure just before that walk. The file's logger then runs `verifyTree`, and on damage panics into the guard.

**Test.** `TestDamageIsReportedAlsoWhenACommitFails`. It also shows whether a later bbolt still logs first.

**What was rejected.** Checking the tree whenever little room is left would miss a quota, and a disk that fills up during the write.

**Cost.** A failed commit reads the first 4 KiB of each page once more.
