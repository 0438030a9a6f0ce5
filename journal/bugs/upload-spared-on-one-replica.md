# A deletion through another replica did not spare a fresh upload

Found by: the review of d138f83.

**How it showed.** A write got status 400 within a second of its upload.

**Cause.** Only the memory of the replica that took an upload knew of it.

**Fix.** Every replica notes when the log brings a blob, and every upload goes through the log. A replica with peers dates
the blobs that it has from a restart or a checkpoint to that moment.

A tester of the fix found that no deletion then removed an upload from a folder of several replicas that is used without
`up`, since each command starts them anew. Replicas inside a command now date only what comes after they have caught up.

**Tests.** `TestABriefReplicaDatesOnlyWhatArrivesWhileItServes`,
`TestEveryReplicaKnowsWhenABlobWasUploaded` and `TestAnUploadThroughAnyReplicaIsSparedForItsLife`.

**Cost.** The upload of a refused write may stay ten minutes longer. A lone or embedded replica still forgets uploads
when it restarts, or no embedded `delete` could ever remove them; the client then sends them again.
