# After a restore by root, a packaged replica could not reach its folder

Found by: a tester (operating a cluster).

**How it showed.** On a fresh machine, `restore --data /var/lib/rollcall/journal` made `/var/lib/rollcall` private to root.
systemd hands over only the innermost folder. That was imitated with `chown` and `setpriv`; no systemd was run.

**Cause.** `disk.Create` gave every new folder mode 0700.

**Fix.** Only the innermost gets it.

**Test.** `TestOnlyAFilesOwnFolderIsPrivate`.

**Cost.** None.
