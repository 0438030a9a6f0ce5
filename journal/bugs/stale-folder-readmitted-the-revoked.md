# A folder that had missed a revocation gave that member a new key

Found by: a black-box test of a fix.

**How it showed.** After the authority's folder came back from a backup, `rotate` gave a revoked operator a working key. So it did to a removed node, if the folder had been unwritable during the removal. A revocation that the folder could not note exited 2, as if nothing were saved.

**Cause.** A rotation went by the folder alone.

**Fix.** It first asks the replicas, and refuses if most of them know of a revocation or removal that the folder does not. One replica's word is not enough, or a stolen key could hold up its own replacement. `revoke` of a removed coordinator also brings the folder's members up to date, so that `issue` cannot put it back to work. Doing so for every coordinator gave an added node a key that it never held. `--finish` passes over a revoked node only if that is down. Every failure to follow the journal exits 4.

**Test.** `TestAFolderThatMissedARevocationRotatesNothing`, `TestARevocationTellsTheFolderOfARemovalThatItMissed`. The exit code was seen only in a scripted case, which needs another user.

**Cost.** A rotation while most replicas are down still goes by the folder alone. One from a folder that has missed a whole rotation was [a bug of its own](rotation-from-a-retired-authority.md).
