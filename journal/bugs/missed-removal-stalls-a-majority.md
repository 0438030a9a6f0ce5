# A replica that has missed a removal stalls a majority

**Found by** a tester who froze replicas on real processes. 42831560 has it too. **It is still open.**

**How it shows.** One of four replicas is frozen while a second is removed. A third dies, and the frozen one resumes. Two of the three voters are then up, but there is no leader until the third is back. Nothing is lost.

**Cause.** After a pause, a replica passes no message to Raft until a quorum has said who is revoked (`newPeerCheck` in `deploy/node`). Of the four voters that it knows, that takes two peers. It also accepts a majority of the later voters that a peer tells of under the authority's warrant. But there it does not count itself, so that takes two peers as well.

**Wrong guess.** Raft counts a change of members only once it is applied, but that is not the obstacle. The peer has applied the removal, and needs just one vote. Without the check of keys, the two elect a leader and save a step (`TestAReplicaThatMissedARemovalElectsWithOneOther`).

**Why there is no fix.** It would be small. A trial build that counted one more voter there passed the case in three runs of three. A real fix may count the replica only if it has caught up and is among the later voters. Even then it would believe one peer, by a warrant that need not be the latest. That loosens the rule which keeps revoked keys out of Raft, and nobody has yet tried it against a revoked peer with an old warrant. The stall needs three events in a row, and ends when the third replica starts.

**Test.** `TestAReplicaThatMissedARemovalNeedsOnlyOneOfTwoPeers` is marked as expected to fail. It passes the answers by hand, so it needs no network and no clock.
