# A restore that failed left a sound, empty journal, and could not be repeated

Found by: the review of d138f83.

**How it showed.** After a full disk, a kill or a backup from a pipe, the folder opened without any run.

**Cause.** The layout, which makes a folder a cluster, was written before the replicas' files. The backup was read twice.

**Fix.** `folder.CreateFilled` makes the cluster in a hidden folder inside the target, and moves the layout out last. A
repeat clears what a crash left. The backup is read once. With `--cluster`, a mark in the data folder keeps a replica from
starting empty after a crash.

A tester of the fix found that `up` made an empty cluster beside the hidden folder of a killed restore, which could then
not be repeated. Every other command now refuses such a folder.

**Tests.** `folder/fill_test.go`, `TestNoReplicaStartsEmptyWhereARestoreWasKilled` and `cli/testdata/streams.txtar`.

**Cost.** The compressed backup is kept in memory, beside the records that checking it already took.
