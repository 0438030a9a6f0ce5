# A recovery needed hard links

Found by: a test of the operator's tools, on a file system without them.

**How it showed.** `cluster recover` exited 1 with "operation not permitted" for a survivor that had been brought on an exFAT drive.

**Cause.** It kept the old file by a hard link, and had no other way.

**Fix.** `atomicfile.Keep` makes a copy there. Reading the same function showed a second fault: a symbolic link to a damaged file was renamed, so that its replica left its volume. It now gets an empty file there, as a sound one does.

**Tests.** `TestKeepNeedsNoHardLinks` and `TestARecoveredJournalStaysOnItsVolume`.

**Cost.** Such a drive needs room for one more copy of the file.
