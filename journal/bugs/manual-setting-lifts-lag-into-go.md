# A setting lifts a lag although every phase stays a go

Found by: a tester of the gate's fixes.

**How it showed.** A bank's log lacked K2. An update said that the bank is `manual` and refreshes its anchors at each start, and `revoke` passed without a reason. So it did where the limits excepted `stale-anchor`.

**Cause.** [An earlier fix](lag-outlives-its-forecast.md) assumed that the decisions count every `manual` resolver without installs or mends.

**Fix.** Such a lack gives way only while some phase is no `go`, and never with a refresh, a repair or that exception.

**Test.** `TestALagStaysIfTheDecisionsDoNotCountItsStuckResolver`.

**Cost.** If a raised limit makes a `go` of such a lack, its lag is named too (`TestALagGivesWayToAForecastLackThatARaisedLimitAllows`). So 16 more of 2,000 records differ by order, or 23 in all. Every order of those 16 needs a reason. Without the test for a `go`, the 14 that were tried agree, but then any setting that is not listed could open the gate.

**Since.** [One rule](../only-evidence-lifts-a-lag.md) has replaced this fix, and the tests that only held it.
