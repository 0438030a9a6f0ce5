# A setting lifts a lag although every phase stays a go

Found by: a tester of the gate's fixes.

**How it showed.** A bank's log lacked K2. An update said that the bank is `manual` and refreshes its anchors at each start, and `revoke` passed without a reason. So it did where the limits excepted `stale-anchor`.

**Cause.** [An earlier fix](lag-outlives-its-forecast.md) assumed that the decisions count every `manual` resolver without installs or mends.

**Fix.** Such a lack gives way only while some phase is no `go`, and never with a refresh, a repair or that exception.

**Test.** `TestALagStaysIfTheDecisionsDoNotCountItsStuckResolver`.
