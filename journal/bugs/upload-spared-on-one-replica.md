# A deletion through another replica did not spare a fresh upload

Found by: the review of d138f83.

**How it showed.** A write got status 400 within a second of its upload.

**Cause.** Only the memory of the replica that took an upload knew of it.

**Fix.** Every replica notes when the log brings a blob, and every upload goes through the log. A replica dates
the blobs that it has from a restart or a checkpoint to that moment.

A tester of the fix found that no deletion then removed an upload from a folder of several replicas that is used without
`up`, since each command starts them anew. Replicas inside a command now date only what comes after they have caught up.

A lone replica at first forgot its uploads at each start, for the sake of those commands. Now it does so only inside one.

**Tests.** `TestALoneReplicaTakesUploadsForFreshAfterARestart`, `TestABriefReplicaDatesOnlyWhatArrivesWhileItServes`,
`TestEveryReplicaKnowsWhenABlobWasUploaded` and `TestAnUploadThroughAnyReplicaIsSparedForItsLife`.

**Cost.** The upload of a refused write may stay ten minutes longer. An embedded replica still forgets uploads
when it restarts, or no embedded `delete` could ever remove them; the client then sends them again.
