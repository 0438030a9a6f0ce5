# A lone replica began an empty journal, and its backup replaced the good one

Found by: tests on real processes, with the data folder's `nodes/` or the replica's volume gone.

**How it showed.** Any command silently began a second history. `backup --force` then said "Intact", and replaced the only copy of the record with one of 0 runs. Three replicas did the same if only d9cac0c3 had run in their folder.

**Cause.** A lone replica neither left nor heeded the mark `founded`. And `backup` did not look at what it replaced.

**Fix.** A lone replica leaves the mark as soon as its file exists, and makes no second file. Separately, a backup replaces another only if it holds all of that: each run's head, unless the run is a rehearsal that was deleted later, each revocation, and its wholeness. A backup that cannot be read for any reason but damage stays too.

**Not chosen.** Comparing the clusters' names would refuse the first backup after each restore. Comparing positions in the log would pass a journal that went back and then on. Marking a lone journal at its first entry leaves a moment in which a crash gives a mark without an entry, or the reverse.

**First attempt.** A lone replica used the same mark as several. Two earlier tests of revoked keys then could not be set up: they run a copy of one replica's folder apart, with its file edited to list it alone. That is another journal, whose replicas never talk to the first, and whoever edits the file can delete the mark too. So the marks differ.

**Tests.** `TestALoneReplicaBeginsOnce`, and `replace_backup.txtar` in `internal/cli`.

**Cost.** `backup --force` also reads the old file. A folder without a mark is [known by its ports](lost-marks-let-a-journal-begin-again.md). To start afresh takes a new folder, or the removal of the whole one.
