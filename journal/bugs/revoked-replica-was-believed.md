# A revoked replica's key could erase the journal, and answer operators

Found by: the review of d138f83.

**How it showed.** A replica that started with an empty disk, or just after the revocation, took an empty checkpoint from the revoked key and handed it on. One command or coordinator in three took its answers from it. Any server could stop a node by saying that it was revoked.

**Cause.** A member that could not read the journal went by an empty or old list. Commands and workers had none, and a coordinator took it from one replica.

**Fix.** A member waits for a quorum of replicas none of which lists the key of another (`node.jury`). A replica does so before it takes Raft's messages, whenever its list is old, so also after a pause. It keeps its list in a file. `cluster revoke` waits until a majority without the revoked replica knows, and writes the list into the members' folders. `status` takes a node for down if a majority lists its key.

The first version made every member reach a majority itself. A tester (core) showed that this stopped workers behind a firewall, commands through a tunnel, and replicas that reach only their leader. Now any node that the member does reach relays the replicas' lists, each signed with the member's nonce. A tester of the fix found that the relay refused a revoked key, whose command then waited 30 seconds and exited 4. A replica now relays for it too, and a list that has the asker's key counts as a refusal. Each relay also dropped what it had gathered unless that was a majority by itself, so a partial partition of five replicas stopped commands while the journal worked. It now passes on what it has a second after the last answer (`TestRelaysThatEachReachTooFewAddUpToAMajority`).

| Considered, and not built | Why not |
|---|---|
| The union of all lists | The revoked key could name sound ones. |
| Revocations signed by the authority | Those already saved have no signature, and a signature does not show that a list is whole. |
| A new route for a starting replica | An older release answers an unknown route only with a quorum, so a cold start of mixed releases would never end. The list rides on `/v1/node`. |
| Workers take the coordinators' word | Two coordinators that accuse each other cannot be told apart. |

**Test.** `internal/deploy/node/jury_test.go` has a story for each kind of member, with a revoked key that accuses the others. Those five fail on d138f83.

**Cost.** A command opens a connection to each replica. A member whose packets to most replicas are dropped waits 0.4 s for each relay that it tries, and such a worker does not stop by itself once it is revoked. A revoked key can still read the hashes of the revoked keys. A revoked coordinator that keeps running can hold a worker's open link for 30 seconds. A thief with revoked keys of a whole quorum can mislead a member whose folder lacks the list.
