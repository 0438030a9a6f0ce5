# A deletion through another replica did not spare a fresh upload

Found by: the review of d138f83.

**How it showed.** A write got status 400 within a second of its upload.

**Cause.** Only the memory of the replica that took an upload knew of it.

**Fix.** Every replica notes when the log brings a blob, and every upload goes through the log. A replica with peers dates
the blobs that it has from a restart or a checkpoint to that moment.

**Tests.** `TestEveryReplicaKnowsWhenABlobWasUploaded` and `TestAnUploadThroughAnyReplicaIsSparedForItsLife`.

**Cost.** The upload of a refused write may stay ten minutes longer. A lone replica still forgets uploads when it
restarts, or no embedded `delete` could ever remove them; the client then sends them again.
