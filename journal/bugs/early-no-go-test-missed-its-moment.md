# `TestAnEarlyNoGo` saw no early `no-go`

Found by: CI.

**How it showed.** It failed in one of two runs beside the other checks, and in three of four alone.

**Cause.** The test was wrong. A play is first polled 4 s after it has begun. The test held up the census, which comes before that, and the play then took about 3 s. So it passed only on a slow machine.

**Fix.** It slows the play itself, and demands that this still goes on once the `no-go` is told. Delaying each piece of a result was tried first, and made the census last 20 s.

It also audits the run beside its command again, with its first patience. That had been given up without a reason: the auditor panicked on a run whose creation was still unanswered.

**Test.** `TestAnEarlyNoGo`, which CI runs.

**Cost.** None.
