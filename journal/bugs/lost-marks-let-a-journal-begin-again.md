# A journal began again wherever its mark was missing

Found by: trying to break [the fix for lone replicas](lone-replica-began-again.md) on the real program.

**How it showed.** With the journal's file gone, `runs` said "There are no runs yet" if only 2c2f673d had run the folder, if `members/` had gone too (also with three replicas), if the mark was emptied, or if the folder had been restored and had never run. Reading the code showed two more: a replica that was restored with `--cluster`, and a lone one in a new folder after `cluster recover`.

**Cause.** The only evidence was one small file, which had to be exactly right, and which only a running replica wrote.

**Fix.** A folder that runs its own nodes has better evidence: every release records ports in `layout.json` at the first start. Now a replica's file is made before the ports are recorded, and a restore records them too. So ports without any file mean a loss. Elsewhere the mark counts unless it is plainly another journal's, a restore leaves it, and a recovery's era counts as one.

**Not chosen.** `logs/` and `lock` also show a start, but people delete those.

**Tests.** `TestAnOldFolderThatHasLostItsJournalBeginsNoOther`, with the folders of six releases; `replace_backup.txtar`; `TestALoneReplicaBeginsOnce`; `TestARestoredReplicaKnowsThatItsJournalHasBegun`.

**Cost.** A first start of an earlier release that ended between its ports and its file now passes for a loss, and needs a new folder. Two cases have no trace at all: a lone `serve journal` that only earlier releases have run, and a folder that one of them restored and never ran.
