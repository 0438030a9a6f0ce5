# Two backups in one file were "Intact", and the older one was restored

Found by: a tester (operator's tools).

**How it showed.** After `backup /dev/stdout >> all` twice, `restore all` exited 0 without the steps between the two.

**Cause.** Whatever followed the last page was read only for the checksum.

**Fix.** Nothing may follow it.

**Test.** `TestTwoBackupsInOneFileAreRefused`.

**Cost.** None.
