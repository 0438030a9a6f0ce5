# An `observed_at` from `--owners` or `--set` skipped the checks of `--observed`

Found by: a tester (clients and connectors).

**How it showed.** An Unbound that had been stuck for seven weeks was a `go`. A healthy BIND without its state was a `no-go`.

**Cause.** The checks read only the flag, and the given date was written over the row afterwards.

**Fix.** A row's given date is its date of copying.

**Test.** `TestAGivenDateIsTheDateOfTheCopy`.

**Cost.** An import refuses a drawn `observed_at`, and a duration without `--plan`.
