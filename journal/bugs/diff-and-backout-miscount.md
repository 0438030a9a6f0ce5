# `diff` passed over a forecast, and `diff` and `backout` did not count as the manual says

Found by: the review of d138f83.

**How it showed.** `diff` called a complete forecast not complete. In its JSON, `changed` included the repaired and the broken. With `except`, a back-out repaired users that its worst minute did not have.

**Cause.** It looked only at seals, and kept `changed` as a total. The worst minute was taken from the limits.

**Fix.** Forecasts are compared and marked. `changed` counts those that are unknown in one run. A back-out's worst minute has every cause, and `report` and `sensitivity` say when theirs has not.

**Tests.** `TestADiffComparesAForecastAndCountsEachChangeOnce` and `TestABackOutsWorstMinuteHasEveryCause`.

**Cost.** A program that read `changed` as the total must add `repaired` and `broken`.
