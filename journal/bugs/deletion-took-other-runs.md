# A deletion took runs that were not part of what it named

Found by: testers (clients, operator).

**How it showed.** `delete sweeps` removed a run that had been posted with `background`, and deleting a run removed such a branch. Deleting or cancelling one sweep took the runs that it shared with another, and ended that one's command.

**Cause.** One flag meant both "gives way" and "made by a command for itself". A sweep took every run that listed it.

**Fix.** A run is a command's own only if it is part of a sweep, is a seed's, or has the name that a back-out or a forecast gives. A run of two sweeps only leaves the one that is deleted, and goes on until all are cancelled. The first version let it go on even then, which the tester found too.

A tester of the fix found that a deleted sweep's command went on to its end if all its runs were shared, since it only ever learned of a deletion by missing a run. A run that leaves a sweep now tells its client, as for a cancellation. If the run that the client watches is deleted, it looks whether the whole sweep was.

**Test.** `TestDeletingASweepEndsItsClient`, `TestARunThatOnlyGivesWayIsNobodysScratch`, `TestARunOfTwoSweepsStaysUntilBothAreDeleted`, `TestARunOfTwoSweepsStopsOnceNeitherWantsIt`.

**Cost.** Log format 4. A background run without a sweep is now listed.
