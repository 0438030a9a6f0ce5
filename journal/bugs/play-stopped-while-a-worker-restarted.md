# A play stopped while its large worker restarted

Found by: tests of computing under faults.

**How it showed.** The large worker was away for 20 seconds, and the run stopped for the budget of the small one that was left.

**Cause.** Six failed cues halt a run, and they take only seconds.

**Fix.** Before a play fails, it waits a minute for any worker that has had seats in it, has never failed it, and is away.

**Cost.** If that worker is gone for good, the run stops a minute later.

**Test.** `TestAPlayThatFailsOnTheWorkersLeftWaitsForOneThatRestarts`.
