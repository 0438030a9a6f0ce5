# A recovery brought a seal back

**Found by:** a tester of `cluster recover`, on real processes.

**How it showed.** A recovery lost a finding. Another finding then gave the run the very same seal, and `revoke` was saved with a reason that had been written for the first.

**Cause.** A seal covers a count of the findings and amendments, and that count went back with the journal.

**Fix.** After a recovery or a restore, each change of the seal and each step put the run's head in the count's place. The head covers every entry, so two histories share a later seal only if they are one. The seal that stands is kept, since it is of the same record.

| Option | Outcome |
|---|---|
| Let the count leap by a million | The first fix. Two restores of one backup still counted alike, and so did a second recovery from a log that ended before the first. |
| Let each restore draw a number | Not built. Each replica is restored by itself and must get the same bytes. |
| Take the head only at the first change | Not built. Two restores may begin with the same change, and part later. |
| Always take the head | Rejected. It has the times of the entries, and a run under faults must have the seal of a calm one. |

**Wrong guesses.** At first only the runs that a recovery found were marked. A tester got the seal back in a record that was registered again, and after a recovery in the last release's format. So the ledger itself now knows that it has had a gap. The head was first rejected because a dry run could not foretell it. No dry run shows a later seal.

**Versions** had the same fault, which was only read: the ledger counted the recoveries in its own log. The command now has the cluster's count, and the versions pass over so many eras. A log would have to lack two recoveries for one to recur. A recovery in the middle of an upgrade still counts by the last release's rule.

**Tests.** `TestNoSealComesBackAfterItsFindingWasLost`, `TestTwoRestoresOfOneBackupShareNoLaterSeal`, `TestTwoRestoresOfOneBackupShareNoSealOfALaterStep`, `TestNoSealComesBackAfterAGapThatTheRecordDidNotSee` and `TestARecoveryPassesOverTheEraOfOneThatItsLogLacks`, each seen to fail before.

On the real program, two restores that each saved another resolver's lack had one seal before, and now have two.

**Cost.** None.
