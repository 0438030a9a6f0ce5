# Founders from an image began again beside survivors

Found by: a review of the packaged units, and tests on real processes.

**How it showed.** The first replicas started with empty disks and their first folders, and took writes beside later replicas that were up. That happened once all founders were removed, after a rotation, and when the later ones had only their folders left. Under the packaged unit, no folder ever got the mark `founded`.

**Cause.** Survivors called only members, and hung up on a revoked key. A hello named only the roster on its sender's disk. The unit made the folder read-only, and the one attempt to write the mark dropped its error.

**Fix.** Whoever knows of a change or a recovery keeps calling every founder and removed replica, whatever its key, and says what it knows. The mark now matters only while no survivor can be heard. The unit lets the replica write it, and a failure is logged and tried again.

**Test.** `TestSlips`, `TestRemovedFoundersAreStillCalled`, `TestFoundersHeedAReplicaThatHasOnlyItsFolder`, `TestFoundersHeedALaterEra`, `TestAHeraldReachesARevokedServerButNoOther`. The first guess was wrong: with only the mark missing, founders that are still members did heed the survivors.

**Cost.** Each replica tries one connection a second to each removed replica's last address, for good. Those that an earlier release removed are called only if they are founders and a survivor's cluster file still lists them.

**Second attempt.** An image that was two rotations old accepted no present certificate, and its caller did not accept it. Each certificate now comes with all endorsements, some 500 bytes for each rotation, and the caller takes every earlier authority (`TestAHeraldReachesAnImageOfAnyAge`). Certificates of d9cac0c3 bring one endorsement until the next rotation. A first version also forgot the removed replicas at a recovery (`TestARecoveryRemembersTheRemovedReplicas`).
