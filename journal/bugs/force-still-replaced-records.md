# `--force` still replaced records that held more

Found by: trying to break [the guard on backups](lone-replica-began-again.md) on the real program, and by reading it.

**How it showed.** `backup --force` replaced another journal's backup with an empty one, if this journal had deleted a rehearsal of the same name. It replaced two backups in one file, one that the disk failed to read, and an incomplete one with one that lacked still more. `journal --export --force` replaced the signed export of a real rollover with a shorter one, after a restore.

**Cause.** A deletion was matched by name. Every failure to read counted as "no backup". Wholeness was compared as yes or no. Exports were not compared at all.

**Fix.** From log format 7 a deletion keeps when each run was created. A file stays if all its records can be read, or if the system failed to read it. No input may be missing that the old backup has. An export of a real rollover gives way to a namesake only if that passes through its head.

**Not chosen.** Keeping every damaged backup would stop the nightly one for the sake of a file that nothing can restore.

**Tests.** `replace_backup.txtar`, `TestAnIncompleteBackupGivesWayOnlyToOneThatLacksNoMore`, `TestABackupThatTheDiskFailsToReadIsNotTakenForDamaged` and `TestAnOldBackupIsReplacedOnlyByItsOwnJournal`.

**Limit.** A deletion that an earlier release saved is still matched by name. Only a rehearsal can be lost that way.
