# `up` with hundreds of workers never became ready

Found by: `TestManyWorkers` with 1,000 workers, on a busy machine.

**How it showed.** The cluster was not ready after 60 s, and its journal kept changing leaders. The same happened with 400 workers on four shared cores, and to d9cac0c3 with 300.

**Cause.** All workers started with the replicas. While those had no leader, each worker kept shaking hands with every node, and asked the coordinators to relay its question. That took the processors which an election needs.

**Fix.** `up` starts two workers for each core at a time, and at least 32, and waits until those are ready. The 400 then took 11 and 12 s. Keeping connections open, or asking only one relay, did not help. Asking none took 16 s.

**Test.** `TestManyWorkers` with 1,000 now gets ready. `TestACrowdStartsInBatches` checks the batches.

**Cost.** None up to 32 workers.
