# A full disk or a read-only data folder gave exit 1, and `status` could hang

Found by: the review of d138f83 (the read-only folder), and a tester (operating a cluster).

**How it showed.** `backup` of a read-only folder exited 1. On a full disk so did `up`, `restore`, `cluster init` and a
first `rehearse`, and an embedded `status` never answered.

**Cause.** The system's errors were passed on as they came. `up` rewrote files that had not changed. `status` waited without
a bound for a leader.

**Fix.** A full disk gives exit 4, and a folder that may not be written exit 2. `backup` runs the journal of either from
a temporary copy. `atomicfile.Write` leaves a file that would not change. `status` waits five seconds, and then says what
it sees.

**Tests.** `cli/testdata/streams.txtar`, `TestAReadOnlyFolderCanBeBackedUp` and `TestAFileIsReplacedOnlyIfItWouldChange`.
`status` and `backup` on a full disk were checked only with scripts that need a file system of their own.

**Cost.** Such a backup, and one of a folder without its authority, needs temporary room for the replicas' files.
