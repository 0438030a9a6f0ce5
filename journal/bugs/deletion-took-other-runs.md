# A deletion took runs that were not part of what it named

Found by: testers (clients, operator).

**How it showed.** `delete sweeps` removed a run that had been posted with `background`, and deleting a run removed such a branch. Deleting or cancelling one sweep took the runs that it shared with another, and ended that one's command.

**Cause.** One flag meant both "gives way" and "made by a command for itself". A sweep took every run that listed it.

**Fix.** A run is a command's own only if it is part of a sweep, is a seed's, or has the name that a back-out or a forecast gives. A run of two sweeps only leaves the one that is deleted, and goes on until all are cancelled. The first version let it go on even then, which the tester found too.

**Test.** `TestARunThatOnlyGivesWayIsNobodysScratch`, `TestARunOfTwoSweepsStaysUntilBothAreDeleted`, `TestARunOfTwoSweepsStopsOnceNeitherWantsIt`.

**Cost.** Log format 4. A background run without a sweep is now listed.
