# A recovery brought a seal back

**Found by:** a tester of `cluster recover`, on real processes.

**How it showed.** A recovery lost a finding. Another finding then gave the run the very same seal, and `revoke` was saved with a reason that had been written for the first.

**Cause.** A seal covers a count of the findings and amendments, and that count went back with the journal.

**Fix.** After a recovery or a restore, the next such change makes the count leap by a million. The seal that stands is kept, since it is of the same record.

**Rejected.** Putting the time of the change into the seal: a dry run could then not foretell it.

**Test.** `TestNoSealComesBackAfterItsFindingWasLost`, seen to fail before.

**Cost.** None. Two restores of one backup still count alike, so a seal from the first can recur in the second.
