# Tools trusted a folder that had missed a saved change

Found by: a tester who killed tools halfway.

**How it showed.** After a killed `rotate --finish`, the next rotation replaced no key and said that it had. After a killed `remove`, `recover` made the removed replica a voter.

**Cause.** Both asked only the authority's folder. The tests repeated each killed tool, and never ran another.

**Fix.** Every revocation leaves a mark first, since `rotate` would also give a revoked member a new key, and `rotate` refuses until its outcome is known. Asking the journal would not do, since `rotate` starts no node. `recover` takes the roster of the survivor's log, and revokes the keys of all who were removed. A first version could then begin the new era on the removed replica's disk. Another survivor now takes that log.

**Test.** `TestNoRotationBeginsBeforeTheFolderHasHeardOfARevocation`, `TestARecoveryKeepsARemovalOfWhichTheFolderNeverHeard`.

**Cost.** None.
