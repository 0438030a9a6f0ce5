# A run did not wait for some workers that were away

Found by: tests of [an earlier fix](play-stopped-while-a-worker-restarted.md), on real processes.

**How it showed.** A play stopped for memory within seconds if its only large worker restarted together with the coordinator that it served, or was away for a second time after a wait for it had been cancelled or had run out.

**Cause.** Absences were noted only once a run had failed. By then a lost peer's workers were no longer listed, and nobody had noticed a return between two failures.

**Fix.** A coordinator notes every sign that a worker is up, whomever it serves. Each sign ends an absence, and a worker is away if it was up in the last ten minutes and is not now.

**Cost.** Each coordinator keeps an entry for each worker of the cluster. One that has just started still cannot wait for a worker that it has never heard of.

**Tests.** `TestARunWaitsForAWorkerThatWasLostWithItsCoordinator`, `TestEachAbsenceOfAWorkerIsWaitedFor`.

A black-box test of this fix found that a worker of another release, which calls once a second, renewed the wait for ever. None is waited for (`TestNoRunWaitsForAWorkerOfAnotherRelease`).
