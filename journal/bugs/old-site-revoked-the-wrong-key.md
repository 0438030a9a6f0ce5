# A folder from a backup said that it had revoked a key of which it knew nothing

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** `site` was put back from a copy. Since that copy, an operator had been revoked and given a new key, and a coordinator had been added. `cluster revoke` and `cluster remove` exited 0. The operator then saved a real step, and the coordinator ran on.

**Cause.** The journal revokes keys, and only the folder knows whose they are. `revoke` took the earlier revocation for its own. `remove` first adopted the roster, issued a key for the node that it did not know, and revoked that.

**Fix.** Before the folder hears the journal's list, it notes each member whose revocation or addition it never sent. For such a member both commands revoke what they know and exit 4, until the authority of that time is retired. Both also refuse a folder that has missed a rotation, as `rotate` did.

**Tests.** `TestOnlyARotationShutsOutANodeThatAnotherCopyAdded` and `TestAFolderThatMissedARevocationRotatesNothing`. The second had demanded exit 0 of that very `revoke`. It now demands exit 4, twice, and exit 0 after a whole rotation.

**Too narrow at first.** A tester of the fix found three more ways. An `issue` from the old copy hid the missed revocation, since only the latest key was compared (`TestANewKeyHidesNoRevocationThatTheFolderMissed`). `recover` noted such a replica and said nothing, and now exits 4 after it has recovered (`TestARecoverySaysThatALostReplicaMayHaveAnotherKey`). `add` from a copy that had missed a recovery saved a replica that could never join, and is now refused.

**Cost.** Two more reads of the journal for each command.

**Still open.** `cluster issue` and `cluster move` leave no trace in the journal. So a folder that has missed only such a command still revokes just the keys that it knows, and exits 0 (`TestAFolderThatMissedANewKeyDoesNotCallItsMemberRevoked`). A fix must revoke by name: each certificate would bear how often its name had been revoked, and a revocation would shut out that count. That changes the log's format, the handshake and the approvals, and has not been tried.
