# The same log or capture lifted its own finding

Found by: reading the code for the rule on saved lags, and its property test.

**How it showed.** After 300 `manual` resolvers without users were added, the review lifted a lag of the shares. After users were added, saving the same capture lifted its jump. After `validation: off`, a later signal that still lacked the key lifted its lag. So did the imported signal of another address in its prefix, which passed for an observation of the row.

**Cause.** Of two findings of one time the later saved won, and a resolver was heard if it agreed with its forecast.

**Fix.** [Only later evidence lifts either](../only-evidence-lifts-a-lag.md). A calm look that ends with a saved jump's captures is `unsure`.

**Tests.** `TestNoNewForecastLiftsALagOfShares`, `TestANeighboursImportedSignalLiftsNoLag`, `TestOnlyALaterCaptureLiftsASavedJump` and `TestOnlyLaterEvidenceLiftsASavedLag`.
