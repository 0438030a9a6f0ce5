# The first replicas began a second history

Found by: tests on real processes.

**How it showed.** After a cluster had grown, its first three replicas started with empty disks, and took writes.

**Cause.** They were all replicas to each other, held an election before the others' next call, and ignored the roster that it named.

**Fix.** Points 12 to 14 of the replicas' protocol. One case remains: first folders without a mark, empty disks, and no call from a later replica. Those replicas see just what they saw at the first start, so no rule can let only one of the two go on.

**Test.** `history_test.go` in the replica package, and `TestSlips`. `members.pml` lets removed replicas return with any disk, but has no clock for point 12.

**Cost.** A first or cold start on many machines takes 2.5 s more, except for [a quick restart](every-restart-listened-again.md). A cluster whose disks are all wiped no longer starts empty.
