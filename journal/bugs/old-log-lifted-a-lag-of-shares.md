# An old log lifted a lag of the shares after an amendment

Found by: the author of the rule on saved lags for a change of names, and its review for the rest.

**How it showed.** Half of 200 sources lacked K2. An amendment made the forecast as bad. Other names for the tags, one more signal of that day, or one of the day before then lifted the lag.

**Cause.** Each counted as evidence, and had the day judged again, against the present forecast.

**Fix.** Once the run's inputs have changed, they count only for a lag that awaits resolvers, which must still be heard. A later day's log lifts the others.

**Test.** `TestNoOldLogLiftsALagOfSharesAfterAnAmendment`.
