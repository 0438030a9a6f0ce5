# A lag stands although the forecast now has its lack

Found by: the property test of the order of writes, in 32 of about 1,000 records.

**How it showed.** A bank signalled only K1, and was then said to be `manual`. The gate named the `no-go` and a lag. In the other order it named only the `no-go`.

**Cause.** [An earlier fix](review-let-amendments-lift-findings.md) let no setting excuse a saved lack.

**Fix.** A lack gives way if its own resolver is forecast to validate without the key for good, since the decisions then count it.

**Test.** `TestALagGivesWayOnceTheForecastHasItsLackForGood`.

**Left open.** A later day's lag that only carried that lack stays (`TestALagThatCarriedALackGivesWayWithIt`). Its finding does not name the resolver, so its users cannot be told from some that an amendment has hidden.

Seven of 2,000 records still differ by order: the seeds 449, 581, 1193, 1247, 1307, 1524 and 1957. In six, every order needs a reason. In one, a late log ends the carried lack, and the lag stays without need.

**Since.** [One rule](../only-evidence-lifts-a-lag.md) has replaced this fix, and the tests that only held it.
