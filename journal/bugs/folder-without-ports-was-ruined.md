# A restored folder was ruined by a command before its first start

Found by: a test that recovered a folder straight after restoring it.

**How it showed.** `cluster recover` exited 2 with `"127.0.0.1:0" ... is not a HOST:PORT`. So did every later command on that folder, also after a `cluster issue` that had succeeded.

**Cause.** Both wrote member files with the addresses of a folder that has never run. To give those files real ports, the next start read them, and refused the very addresses that it was about to replace.

**Fix.** A layout is checked when it is used, and not when it is replaced, which also mends such folders. A restore now records ports anyway.

**Tests.** `TestAFolderRunsThoughAMemberWasEnrolledBeforeItHadPorts` and `TestARecoveredJournalStaysOnItsVolume`.
