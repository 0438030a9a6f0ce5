# `backup` and `restore` took several times the journal's size in memory

Found by: a tester (operator's tools). It was in d138f83.

**How it showed.** With a budget of 128 MiB and a backup of 137 MiB, `backup` took 452 MiB, `--verify` 198 and `restore` 603. So a journal that its replicas hold with ease could not be backed up on their machines.

**Cause.** The commands kept the file in a growing buffer, and unpacked all of it into memory to verify it.

**Fix.** Both go into a `spool`, which moves to a temporary file past a sixteenth of the budget. The three now take 95, 66 and 91 MiB.

**What was rejected.** Always using a file. A backup must still work on a machine whose disk is full.

**Test.** `internal/cli/testdata/large_backup.txtar`, and those of `internal/base/spool`.

**Cost.** A large backup needs room under `TMPDIR`.
