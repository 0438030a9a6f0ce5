# Readers of records outgrew the memory budget

Found by: the review of d138f83.

**How it showed.** Thirty downloads took a replica to four times its budget, and one request for 400,000 owners to
eleven times. `owners` and `report --html` did the like to a command.

**Cause.** Only runs were guarded. Nothing limited how many requests were answered at once, and each held all blocks, 16
batches of rows and the whole JSON text.

**Fix.** Large requests wait in lines whose length follows the budget, and a client that stops reading is cut off.
Readers have a guard, which has them take turns and refuses one that does not fit alone. Where memory is short they hold
the blocks compressed, and fewer batches. A ranking is encoded an owner at a time. One guard for commands and requests
was tried first: without a cluster, the command then waited for a request that waited for the command.

**Test.** `TestDownloadsThatAreNotReadWaitForEachOther`, `limited.txtar`.

**Cost.** Readers wait for each other. A phase still travels whole, so a run may fit a budget under which its records
are refused. Parquet is slow under a small budget: 30 s for 2 million resolvers at 96 MiB.

**A tester of the fix found** that `explain` never ended on `up` with 12 GiB, where it had taken a second. There were three
causes.

- A replica had 307 MiB, too little to decode the shares of a run with 120 nights of overload. The replicas now get a
  quarter of the budget, not an eighth (`TestAReplicaOnACommonMachineHasRoomToExplainAnOverloadedRun`).
- An interrupted handler that went on to write counted as having begun its answer, so its stream was reset. It now
  begins none, and is repeated or refused (`TestAnInterruptedRequestDoesNotBeginItsAnswer`). An answer that has begun gets
  three seconds to be sent (`TestAnAnswerThatHasBegunMayEndButNotGoOnForEver`).
- The client tried again for as long as the replicas passed their probes. A node that has dropped a call [often](restarts-ended-a-long-call.md) no longer
  counts as working on it (`TestACallThatHealthyNodesKeepDroppingIsGivenUp`).

Below 40 GiB, that takes up to a seventh from the coordinators and workers of `up`. With 6 GiB the same `explain` is
refused. A download of `verdicts` that is interrupted after its first row is still cut off, since its status has been sent.
