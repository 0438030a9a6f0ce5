# `--force` guarded a record only against its own kind

**Found by** testers' cases on the real program, which gave each command the other's file, and by reading the guards.

**How it showed.** `journal --export --force` replaced a backup, and `backup --force` a real rollover's signed export. So did any other output with `--force`, such as `verdicts --output`. The export of one rollover replaced that of another. A damaged backup or export went, and so did an export that could not be read. Of two commands at once, the one that held less could come last.

**Cause.** There were two guards, each inside its own command, and each let go whatever it did not recognise. Each looked at the old file long before the new one took its name.

**Fix.** `output.Guard` asks one function, `successor.spare`, before any file is replaced, and holds a lock from that look to the rename. That lock was on the old file at first, and a tester of the fix hung `flock FILE rollcall backup FILE --force` with it. It is now on a hidden file beside it (`TestForceWaitsForNoLockOfTheUsers`). The function first asks what the file may be, and only then whether it can be read. A file may be a backup if it unpacks to a backup's header, also with its first four bytes mended, or if it is a zstd stream that fails its checksum. It may be an export if its first MiB has two of an export's own names. One that begins with zeros stays too, since that is what a lost sector leaves.

**Limit.** A backup whose first sector is random bytes cannot be told from an unrelated file, and is replaced.

**Not chosen.** A backup that holds an export's entries lacks its signature, so neither kind replaces the other.

**Tests.** `replace_backup.txtar`, `TestForceTellsARecordFromOtherFiles` and `TestForceReplacesOnlyAFileThatItHasLookedAt`. The script had demanded that a rehearsal's export replace a real rollover's. It now demands the refusal, and that a rehearsal's own export is replaced.

**Cost.** A nightly backup now stops at a damaged file until somebody moves that away, which [an earlier fix](force-still-replaced-records.md) had avoided. Most of a damaged backup can still be read by hand, and it may be the only copy. Each `--force` reads the old file's first MiB.
