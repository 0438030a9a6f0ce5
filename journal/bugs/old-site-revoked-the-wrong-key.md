# A folder from a backup said that it had revoked a key of which it knew nothing

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** `site` was put back from a copy. Since that copy, an operator had been revoked and given a new key, and a coordinator had been added. `cluster revoke` and `cluster remove` exited 0. The operator then saved a real step, and the coordinator ran on.

**Cause.** The journal revokes keys, and only the folder knows whose they are. `revoke` took the earlier revocation for its own. `remove` first adopted the roster, issued a key for the node that it did not know, and revoked that.

**First fix.** Before the folder hears the journal's list, it notes each member whose revocation or addition it never sent. For such a member both commands revoke what they know and exit 4, until the authority of that time is retired. Both also refuse a folder that has missed a rotation, as `rotate` did.

**Its tests.** `TestOnlyARotationShutsOutANodeThatAnotherCopyAdded` and `TestAFolderThatMissedARevocationRotatesNothing`. The second had demanded exit 0 of that very `revoke`. It now demands exit 4, twice, and exit 0 after a whole rotation.

**Too narrow at first.** A tester of the fix found three more ways. An `issue` from the old copy hid the missed revocation, since only the latest key was compared (`TestANewKeyHidesNoRevocationThatTheFolderMissed`). `recover` noted such a replica and said nothing, and now exits 4 after it has recovered (`TestARecoverySaysThatALostReplicaMayHaveAnotherKey`). `add` from a copy that had missed a recovery saved a replica that could never join, and is now refused.

**Its cost.** Two more reads of the journal for each command.

**What that left.** `cluster issue` and `cluster move` leave no trace in the journal. So a folder that had missed only such a command still revoked just the keys that it knew, and exited 0.

## Revoking by name

Each certificate that is handed out bears a *generation*, in its subject's `serialNumber`. One without it, as from 42831560, is of generation 0. A folder issues in the first generation that it does not know to be revoked. So no copy has issued in a later one than the first that the journal does not list, and `revoke`, `remove` and `recover` revoke all up to that.

A generation is revoked as one more key, `alice#0@CLUSTER`. So the lists, the juries, the files and the ledger's records keep their form, and a replica of 42831560 saves it and passes it on. A write names its sender's generation, and a revocation ends all of the member's approvals. The first fix is gone, with its marks, its exit 4 and the three tests of those.

| Choice | Why |
|---|---|
| A count, and no date of issue | A wrong clock must neither admit nor shut out anybody. |
| The cluster's name is part of it | A backup brings its revocations into a new cluster, whose `replica-1` would be shut out from its start. |
| Certificates that a command keeps in memory have none | They bear the name of the user who runs it. Revoking a member of that name would lock an older folder's admin out. |
| A repeat revokes a further generation | The backup may have been taken between a revocation and the next `issue`. |
| `issue` refuses after a revocation that was cut short, but for a replica | That may have shut out the generation of the new key. |

**Tests.** `TestCopiesOfTheFolderAgreeWithTheJournalWhateverIsCutShort` draws backups, new keys, moves and unheard revocations. On real processes there are `TestAFolderThatMissedANewKeyRevokesThatToo`, `TestARemovalShutsOutANodeThatAnotherCopyAdded` and `TestAFolderThatMissedARevocationRotatesNothing`, which now demands that the unknown key is refused. `TestARecoveryShutsOutAKeyThatAnotherCopyIssued` covers `recover`.

**What that broke.** A tester of the fix found two new faults. A repeat now always lists a fresh generation, so the ledger always counts who would be left.

| How it showed | Cause | Fix |
|---|---|---|
| A folder that had missed new keys of two of three replicas could neither revoke, issue nor rotate. | It counted only on keys that it knew. | It also counts on a voter that shows a valid key in a handshake, by its generation. Trusting the leader's check alone would let two revocations at once each rely on the other's replica. Where a command runs the replicas itself, a repeat needs nobody. |
| It revoked the last operator, whom it knew as a viewer. | The role came from the revoked certificate. | A name whose known key is revoked may be an operator's, so one must be left. The refusal says how to issue one. |

The tests are `TestAReplicaWithAnUnknownKeyIsCountedOnOnlyIfItShowsThat`, `TestAFolderThatMissedNewKeysOfMostReplicasRevokesThem` and `TestAFolderThatMissedANewRoleSparesTheLastOperator`. Revoking a replica costs two more rounds of handshakes. [A later fix](site-and-journal-disagreed.md) has replaced both rules.

**Cost.** Each revocation, and each repeat, adds one entry to the list. `issue` and `move` need no cluster, so a folder that has missed a member's revocation gives it a key that is refused, until the member is revoked again. So does 42831560, for a member that this release has revoked.

**Limits.** A name that the folder has never known exits 2, since a typing error must not pass for a revocation. `issue` and then `revoke` shut out all its keys. A node of 42831560 refuses only the keys that the folder knew, and an approval with another key ends only if the revocation is saved after the upgrade. If a restore or a recovery has lost a revocation, and the folder has missed it too, then nothing tells of the generation after it. Only a rotation shuts that out.
