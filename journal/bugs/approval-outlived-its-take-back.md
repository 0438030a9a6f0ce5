# A delayed approval was saved after its take-back

Found by: a lead from reading the code.

**How it showed.** An approval got no answer, and its sender took it back. The first request then arrived, and stood.

**Cause.** Taking back an approval that had not arrived left no trace.

**Fix.** The run notes the version of each take-back, and refuses an approval that was begun before it.

**Test.** `TestAnApprovalThatArrivesAfterItsTakeBackIsRefused`.
