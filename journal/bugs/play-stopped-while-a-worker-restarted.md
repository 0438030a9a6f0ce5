# A play stopped while its large worker restarted

Found by: tests of computing under faults.

**How it showed.** The large worker was away for 20 seconds, and the run stopped for the budget of the small one that was left.

**Cause.** Six failed cues halt a run, and they take only seconds.

**Fix.** A computation that fails on the workers waits a minute for any that is away. If one has come that it lacked, it goes on from its checkpoint with new troupes. A worker that keeps restarting counts three times in each of a run's two tries.

**Failed attempt.** At first a play waited only for workers that had had seats in it and had never failed it. That missed a restart during the census (`play/restart-in-census-stops-play`), and the second of two workers that are both needed (`play/rolling-restart-stops-play`).

**Cost.** If a worker has gone for good in the last ten minutes, the first run to fail stops a minute later.

**Tests.** `TestAPlayThatFailsOnTheWorkersLeftWaitsForOneThatRestarts`, `TestARunWaitsForAWorkerThatNeverServedItOrHasFailedIt`.
