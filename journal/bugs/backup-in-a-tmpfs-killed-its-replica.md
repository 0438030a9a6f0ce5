# A backup in a tmpfs killed its replica

Found by: a test of the program against the documents of its platform.

**How it showed.** A replica in a control group of 96 MiB, whose `/tmp` was a tmpfs as on Debian 13, was killed by the kernel while it gave a backup of 137 MiB.

**Cause.** A spool took a temporary file for no memory. The pages of a tmpfs count against their writer, and cannot be taken back.

**Fix.** Large temporary files go to `/var/tmp` if `TMPDIR` is in memory. If that is no writable disk either, a spool may take an eighth of the machine or container, and then has no room. A replica streams the backup in that case, as on a full disk.

**Test.** `TestAFolderInMemoryIsNoDisk`.

**Cost.** With no disk at all for temporary files, a command refuses a backup over that size which it might have got away with.

**Again, on a busy disk.** The same case later failed once in three runs. The kernel's report showed 66 MB of the program and 34 MB of the spool's pages, which had not been written yet. The first version of control groups does not hold a writer back for those. A spool now syncs its file after each eighth of the machine or container (`TestLittleOfASpoolWaitsInMemoryForItsDisk`), so only a file that large pays for it.
