# A record that a running replica had lost was left out of backups and checkpoints

Found by: the review of d138f83.

**How it showed.** After one flipped bit in the count of a leaf, a backup was "Intact" without a real rollover, a new
replica copied the loss, and saved reports got status 404.

**Cause.** Only `Open` compared the XOR of all checksums. `HasBlob` also took a failed read for a missing blob.

**Fix.** The whole file is verified before a backup ends, and before the last page of a checkpoint is sent; that runs off
the Core's goroutine. A file keeps the hashes of its keys in memory, and verifies itself if one of them is not found. It
also notices if bbolt falls back to the older header.

**Test.** `TestAReplicaThatHasLostARecordStopsRatherThanHandTheLossOn`, whose three parts each fail without their check.

**Cost.** One more reading of the file for each backup and download, and a map entry for each record.
