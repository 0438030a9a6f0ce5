# A promise that was kept early was overdue

Found by: a tester who kept a rollover by the manual.

**How it showed.** A bank was seen with K2 ten days before its date. It became `overdue`, and the `go` still rested on promises.

**Cause.** Only an observation after the date counted.

**Fix.** Keys that were last seen in place, and that no restart or install takes away, are left out of the promise. Whether a run rests on promises is now asked of the whole resolver, with its installs.

**Test.** `TestAPromiseThatWasSeenKeptEarlyIsKept`.

**Cost.** Finding that out draws the schedules of the resolvers that have a promise.
