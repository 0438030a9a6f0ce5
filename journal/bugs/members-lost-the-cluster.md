# Members lost a working cluster

Found by: tests on real processes.

**How it showed.** A removal beside a replica that was down shut out the commands and the coordinator. So did three moves.

**Cause.** A member believed only a majority of the voters that it last knew, at the addresses that it last knew.

**Fix.** The authority signs who the replicas are after each change, and a member may ask a majority of those. Believing any replica's roster would have let two revoked keys pose as a cluster. Addresses carry a count of moves, which replicas pass on.

**Test.** `TestOnlyTheAuthoritysWordChangesWhoseMajorityCounts`, `TestAMemberLearnsOfMovesButKeepsItsTunnels`.

**Cost.** The roster grows by about 1 KB. Changes that an earlier release made have no warrant. After a move, cluster files have a field that earlier releases refuse. That broke a move during an upgrade, so it is left out while a node of another release answers.
