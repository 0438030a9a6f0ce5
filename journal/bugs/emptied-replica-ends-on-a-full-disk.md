# An emptied replica ends on a full disk

**Found by** a recorded check of the promises, on real processes.

**How it showed.** One replica of three was started with an empty data folder, on a volume that other files had filled. It exited 4 with "the disk is full", so it was not there to catch up when space was freed. A full disk should need no restart. Nothing is lost, and the systemd unit restarts it.

**Cause.** `replica.Start` makes the first `journal.db` before the replica serves, and that error ends the process.

**Still open.** No fix was tried.

**Test.** `TestAnEmptiedReplicaStartsOnAFullFileSystem` is marked as expected to fail. It is skipped where no tmpfs can be mounted.
