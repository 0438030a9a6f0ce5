# `delete` left the blocks of superseded phases

**Found by** a look at the nodes' folders after a large run had been updated and deleted, and then by reading.

**How it showed.** Of 33 files of a run that was amended once, 9 outlasted its deletion. Only the disk budgets bounded them.

**Cause.** A deletion named the keys of the run's present phases. The journal had no others, since an entry names a report and not its key.

**Fix.** A rehearsal's record keeps the keys that it has had, and a deletion names those that no other run has now. Working them out again would have read every population that the run ever had. What a run superseded under an earlier release is still left to the disk budgets.

**Test.** `TestDeleteRemovesTheCopiesToo`.

**Cost.** 67 bytes for each superseded phase. A real rollover is never deleted, and keeps none.
