# A dry run locked people out

Found by: tests of the API and of the upgrade, on real processes.

**How it showed.** After an operator's `amend --dry-run`, a planner could neither cancel nor delete their own rehearsal. After `amend --new-model --dry-run` in a data folder, the earlier release could no longer open it.

**Cause.** A dry run's branch is an ordinary write, in the asker's name and in this release's log format.

**Fix.** From log format 8, a run that goes with a planner's rehearsal is theirs, whoever's command made it. A replica inside a command refuses a dry run's branch as the first write of its format, and the command then asks a passing copy of the journal.

**Rejected.** Refusing that on a cluster too. Its replicas have all been upgraded by then, and write in the new format whenever a coordinator does. The refusal would only keep an operator from looking before they carry a run over. The guide says so.

**Tests.** `TestAPlannerChangesOnlyTheirOwnRehearsals` and `TestADryRunLeavesAFolderToItsRelease`.

**Cost.** Until its first write, such a dry run copies the journal, and leaves no branch to read.
