# Deleting a run that shares its data

**Problem.** Plans, inventory chunks and reports are stored once, by hash, whichever runs use them. `delete` must free what only the deleted runs needed, on every replica, while others are being registered. The ledger reads no manifest, so it does not know which chunks a population has.

**Options.**

| Option | Why not, or what it costs |
|---|---|
| Count references in the ledger | Runs of 33345c2 never named their chunks, and a command for 20 million rows would carry 10,000 hashes. Not built. |
| Each replica collects garbage by itself | A replica that still held a blob would tell a client to skip its upload, though the majority had dropped it. Not built. |
| The deleting replica works out the unused chunks, and the ledger checks that nothing has changed since | Two checks for staleness, below |

**Choice.** The third (6d5a33c, da5122c). A deletion lists the populations that it took into account, and is stale if a surviving run has another. In the other direction, a command that names blobs carries the number of deletions that its replica had seen when it found them, and is stale after any more. Both are then decided anew.

A replica that missed a deletion and is sent a checkpoint must lose the blobs too. So a page of a checkpoint names those of the follower's blobs that the leader lacks.

bbolt never gives pages back. Punching holes in free pages would need no copy, but a reader may still be using a page that is listed as free. The file is copied instead, once a quarter of it is free. The replica stands still meanwhile.

Deleting a sweep of 500 small runs took 0.15 s, embedded. The replica's folder went from 3,316 to 164 KiB, and the coordinator's from 16,176 to 176 KiB.

## What a deletion removes, at model 5

A run that two sweeps share stays, and goes on, until both are deleted. `delete` also removes the inputs and reports that no other run needs. Any deletion also removes inventories that were uploaded for a command that was then refused or interrupted. An upload is spared for ten minutes, because its write may still come. Replicas that run inside a command spare only that command's uploads. A replica shrinks its file once a quarter is free. A worker that is down keeps its blocks until they are evicted.
