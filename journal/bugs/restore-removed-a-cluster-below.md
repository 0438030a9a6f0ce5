# `restore` removed a cluster in a hidden folder below its own

Found by: a tester (operator's tools). The fix of [a failed restore that looked whole](failed-restore-looks-whole.md) caused it.

**How it showed.** A cluster was kept in `home/.restored`. `restore --data home` took it for what a killed restore had left, and removed it.

**Cause.** The drafts of a restore had names that a user might well choose.

**Fix.** They are `.rollcall-unfinished-restore` and `.rollcall-unmoved-restore`. A mark inside the draft would not do, since a kill can come between making the folder and marking it.

**Test.** `TestAFillRemovesNoClusterInAFolderBelow`.

**Cost.** None.
