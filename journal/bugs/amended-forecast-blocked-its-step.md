# Amending the branch that a dry run had left blocked the real step

Found by: a tester (core).

**How it showed.** Somebody tried a what-if on `real-forecast-…`. The step on that date was then refused, even with `--reason`, because that run "already exists with another population".

**Cause.** The branch's name follows from its inputs, so the step could use no other.

**Fix.** The step takes the next name of a fixed series if the branch has other inputs.

A tester (the gate) then amended the branch while a dry run waited for it. That gave the what-if's `go`, or a panic for a shorter plan. Such a dry run is now refused.

**Tests.** `TestAnAmendedForecastDoesNotBlockItsStep`, `TestADryRunDoesNotAnswerForAnAmendedForecast`.

**Cost.** One more read of the journal for each forecast.
