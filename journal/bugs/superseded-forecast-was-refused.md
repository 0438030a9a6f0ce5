# A read of a forecast was refused after an amendment

Found by: the review of d138f83.

**How it showed.** `owners` of a real rollover exited 3 with "never sealed with that digest".

**Cause.** Only reports were looked for among the superseded seals.

**Fix.** Forecasts count too.

**Test.** `TestASupersededForecastStaysReadable`.

**Cost.** None.
