# A leader that was stopping began a play again

Found by: `TestTheNextLeaderFindsTheConductor`, once in CI, and then once in over a thousand runs.

**How it showed.** "The play was begun 2 times, under 2 leaders." No result changed, but two workers conducted one play.

**Cause.** A stopping leader's links close one by one. If the conductor's closed before the run's context ended, the
leader took it for lost and paused. The context's end cut the pause short, and it briefed a worker whose link was
still open: a call is sent even if its context has ended. The attempts' numbers and the workers' backoff were
suspected, but the fault is older than both.

**Fix.** No attempt at a play begins once its context has ended.

**Tests.** `TestAnAbandonedPlayGetsNoFurtherConductor` ends a run during that pause, and fails every time without the fix.

**Cost.** None.
