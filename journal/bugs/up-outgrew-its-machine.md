# The nodes of `up` together outgrew the machine

Found by: the review of d138f83.

**How it showed.** With a budget of 1,536 MiB they held 3.6 GiB.

**Cause.** Each replica and coordinator got the whole budget, and each worker at least 512 MiB.

**Fix.** The budget is divided among all nodes. That alone stopped a storm on 2 million resolvers with 4 GiB and eight
workers: the heap profile showed that each worker needs 340 MiB for the shares and the shared caches, however few shards
it takes. So the workers' parts are slots in a shared file, and a worker that does not fit doubles its number of slots
while others wait.

**Test.** `TestTheNodesTogetherKeepToTheBudget`, `TestWorkersLendEachOtherTheirPortions`.

**Cost.** A coordinator of `up` has about a fifth of the budget, where it had all, so a large solve or play needs a
larger one, or `--coordinators 1`. A run that needs borrowed memory computes on fewer workers.
