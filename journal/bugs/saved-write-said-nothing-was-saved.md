# A command that had saved its write exited 2

Found by: the review of d138f83, and for `--html` a tester (clients).

**How it showed.** The run was deleted while the command waited, or `observe --save` could not write its `--html`. Exit code 2 says that nothing was saved.

**Cause.** The later error was passed on as it was.

**Fix.** After a deletion, the command prints what is left of the report and exits 3, as for a run that was stopped. The first version exited 4, which would have a script repeat the write on whichever run has the name by then. A finding is safe to repeat, so there it is 4.

**Test.** `TestAWriteWhoseRunIsDeletedDuringTheWaitSaysThatItWasSaved`. `TestASuspendedRehearsalDoesNotReportOnALaterRunOfItsName` now demands that very output, and the fault test no longer excuses exit code 2.

**Cost.** That report has no phases.
