# A rename replaced the link to a journal

Found by: a test with `journal.db` linked to another volume.

**How it showed.** After a deletion, a plain file stood in the link's place. The volume kept a sound but stale journal.

**Cause.** `Shrink` renamed its copy to the path as given. `cluster recover` had the same mistake.

**Fix.** Both work beside the file that the link leads to.

A new journal also needed hard links, which exFAT lacks. `atomicfile.Claim` now falls back on a rename under a lock on the folder, and the commands' output files share it.

**Tests.** `TestALinkedFileShrinksWhereItIs`, `TestARecoveredJournalStaysOnItsVolume` and `TestCreateNeedsNoHardLinks`.

**Limit.** `cluster recover` still needs a hard link, to keep the old file. Without one it fails, and can be repeated on another volume.
