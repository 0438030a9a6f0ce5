# The folder and the journal disagreed about keys, and the journal stayed down

**Found by** a tester of the operator's tools, on real processes. The last two rows were leads, which the tests below then showed.

| How it showed | Cause |
|---|---|
| A replica's revocation was saved but exited 4, and another replica restarted. No command could give the first a key. | `issue` waited for the answer, which needed a quorum. |
| A folder that had missed a recovery revoked a sound replica, which could never join again. | `revoke` did not check the era, as `add` and `remove` did. |
| An old folder revoked anybody, and could then rotate without two renewed replicas. | The check for missed revocations skipped the names on the folder's own list, which any revocation fills. |
| Two copies revoked at once, and left one replica of three, or no operator. | Each counted on a key that the other did not know, and so did not list. |
| A copy that knew a name as a viewer's revoked the last operator. | It went by the role that it knew. |

**Fix.** Three rules replace the cases of [the earlier fixes](old-site-revoked-the-wrong-key.md).

1. Every command that writes members or keys to the journal goes through `withMembers`. That checks the authority and the era, reads the list and adopts the roster. A folder that cannot follow the roster changes no member and revokes no replica.
2. The folder marks a revocation before it sends it, and keeps the mark. From then on the member counts as revoked here, and its next key is of a later generation. A member on the journal's list without a mark was revoked by another copy, and `rotate` refuses.
3. A revocation counts on generations, which every rival lists. Any name but a replica's or a coordinator's may be an operator's, so one of those must be left if the folder has ever issued any.

| Choice | Why |
|---|---|
| A replica is revoked for two generations | If the cut-short revocation was not saved, its new key is one ahead of the journal. An older copy would exit 0 and leave that key valid. |
| One write for each | With one for both, the folder would have to issue two ahead, and so on for any number. |
| No mark if too few others are named | The journal can only refuse that. At first its mark stayed if it was cut short, and a cluster of one replica could never rotate again (`TestARevocationThatCanOnlyBeRefusedHoldsUpNoRotation`). |
| Others get no key until the repeat | The journal does not need them, and their old key may still work. |
| A folder that has missed a recovery still revokes people | Refusing everything was simpler, but would leave a lost laptop's key valid. At first a failed read of the roster stopped that too, so nobody could be revoked in a cluster of 2ef3e40e. So did another member's damaged file, as a tester showed (`TestAFolderThatCannotFollowTheRosterStillRevokesPeople`). |

**Tests.** `TestCopiesOfTheFolderAgreeWithTheJournalWhateverIsCutShort` draws backups, new keys, rival revocations and lost messages, against the real ledger. Of six planted bugs it caught three. `TestAnOldCopyRevokesTheKeysThatFollowedRevocationsWhichWereCutShort` and `TestRivalRevocationsCountOnNoKeyThatOnlyOneCopyKnows` catch the others.

**Cost.** Revoking or removing a replica takes one more write, and adds one more generation to the list. `revoke` and `rotate --finish` also read the roster, and `add` the list. A member that 42831560 revoked, and whose folder was then deleted, must be revoked again before a rotation.

**Limits.** `issue` and `move` ask no replica. So if another copy has revoked a replica, and the quorum is then lost for want of it, only that copy can give it a key. A revocation that is cut short, and then refused because a rival came first, holds up rotations until its member can be spared.
