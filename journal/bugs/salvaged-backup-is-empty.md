# A folder that had lost its journal gave an empty backup

Found by: a test of the operator's tools on a damaged folder.

**How it showed.** A folder of three replicas had lost `nodes/` and `authority/`. `backup --force` said "Intact: nightly holds 0 runs", and replaced the last good backup.

**Cause.** A backup of a folder that is read-only, full or without its authority runs on a copy. That had the replicas' empty files, which a refused command had left, but not their marks that the journal had begun. So the copy began a new history.

**Fix.** `folder.Salvage` copies the marks too, and the copy is refused as the original is.

**Test.** `TestALostJournalGivesNoBackupWithoutTheAuthorityEither`.
