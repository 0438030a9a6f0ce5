# Imports and `observe` ignored the memory budget and `--timeout`

Found by: the review of d138f83.

**How it showed.** A million signals took any memory and any time.

**Cause.** The readers were called directly.

**Fix.** They run under the same guard as the reading of a population.

**Test.** `internal/cli/testdata/import_inventory.txtar` for the timeout, and `TestWorkThatIgnoresItsContextIsHeldToTheBudget` for the guard.

**Cost.** A log that does not fit the budget is refused.
