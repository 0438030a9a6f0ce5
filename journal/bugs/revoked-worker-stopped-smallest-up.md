# A revoked worker stopped the smallest cluster

Found by: a test on real processes.

**How it showed.** After `cluster revoke DIR worker`, the journal of the smallest `up` ended again and again.

**Cause.** Its three nodes share a process, which ended with any of them.

**Fix.** There, a revoked worker or coordinator stops alone. The process restarts once that has a new certificate.

**Test.** `TestARevokedWorkerStopsNoOtherNodeOfItsProcess`.

**Cost.** None.
