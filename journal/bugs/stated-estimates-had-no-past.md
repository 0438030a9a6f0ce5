# Stated restarts, sites, MTUs and TTL caps had no past

Found by: [the fix for the other settings](set-value-had-no-past.md), which left these out.

**How it showed.** An import of signals or traffic with `--set restarts=…` made a resolver fail. A later import with another value erased that failure.

**Cause.** The importer of traffic estimates these four from each capture, and a row did not tell an estimate from a `--set`. With a past, daily estimates would soon exceed the 16 setups that are simulated.

**Fix.** A value has a past if its row lists it in `stated`, or if it came with no capture. Estimates alone still have none.

**Tests.** `TestASetValueHasAPastEvenIfTrafficCouldSuggestOne`, and its healthy twin `TestTheEstimatesOfDailyCapturesPileUpNoPast`.

**Limit.** Rows of traffic that an earlier release imported have no `stated`, so their values pass for estimates.
