# A read of a forecast was refused after an amendment

Found by: the review of d138f83.

**How it showed.** `owners` of a real rollover exited 3 with "never sealed with that digest".

**Cause.** Only reports were looked for among the superseded seals.

**Fix.** Forecasts count too.

**Test.** `TestASupersededForecastStaysReadable`.

**Cost.** None.

**A tester (core) found** that such a read still failed, with exit 1 or 2, if the amendment added or dropped a step. The phase's place came from the new plan and the inputs from the old. Both now come from the seal's own entry. `TestAForecastStaysReadableWhenStepsComeAndGo` shows it.
