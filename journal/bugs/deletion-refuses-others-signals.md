# Deleting a run refuses another run's signals

Found by: a tester of the clients.

**How it showed.** `observe --save` exited 2 while a colleague deleted a rehearsal with the same log.

**Cause.** The deletion freed the blobs between their upload and the write.

**Fix.** `observe` and `watch` send them again, as amendments do.

**Test.** `TestALogThatADeletionTookIsSentAgain`.
