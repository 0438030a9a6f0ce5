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
