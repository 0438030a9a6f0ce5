# A `sensitivity` that is stopped early has no result

**Found by** a recorded check of the promises, on real processes.

**How it showed.** `sensitivity --json --timeout 3s` of `halvard` at 5% exited 4 with an `error`. The changelog promised a result with `"stopped": true`, and now names this exception.

**Cause.** `sensitivity.Find` returns no result until it has finished an assumption.

**Still open.** No fix was tried.

**Test.** `TestAStudyThatIsStoppedEarlyHasAResult` is marked as expected to fail.
