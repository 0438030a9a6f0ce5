# After a recovery, a journal that has only grown may not replace its backup

**Found by** a recorded check of the promises, on real processes.

**How it showed.** A backup held a kept study, which a newer one then replaced. After a `cluster recover` that lost nothing, `backup --force` over that file exited 3, for a study "that the journal lacks". Nothing is lost.

**Cause.** Across a recovery, `Ledger.Continues` lets a study give way only if [both journals remember a request](forced-backup-dropped-a-study.md) from the backup's version of the run or later. A write without a request id raises that version too.

**Still open.** No fix was tried.

**Test.** `TestAReplacedStudyGivesWayAfterARecovery` is marked as expected to fail.
