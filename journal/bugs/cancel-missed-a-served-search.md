# `cancel` missed a search of the console or the API

Found by: tests of the clients.

**How it showed.** Cancelled between two of its rehearsals, the search went on and kept its result.

**Cause.** Only the command line watched for a cancellation.

**Fix.** Every search runs under `service.Cancellable`.

**Test.** `TestASearchIsCancelledBetweenItsRehearsals`.

**Cost.** None.
