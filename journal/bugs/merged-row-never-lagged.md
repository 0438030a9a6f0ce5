# A merged row never lagged

Found by: a lead from reading the code.

**How it showed.** A resolver with temporary addresses was registered as its /64. Its signals without K2 contradicted nothing (merged-row-never-lags).

**Cause.** `observe` looked up only a row's exact id.

**Fix.** As in `watch`, an address without a row of its own belongs to the row of its prefix.

**Test.** `TestTheGateFindsEachLag`.
