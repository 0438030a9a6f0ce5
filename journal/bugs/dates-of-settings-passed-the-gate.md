# The gate missed the dates of settings

Found by: a check of clients' records, and a lead from reading the code.

**How it showed.** An importer's setting from after the step needed no reason. Nor did any setting that was entered before its date (imported-date-passes-gate, early-setting-passes-gate).

**Cause.** A row's last date counted only an operator's settings, and the search for early evidence read only the date of the keys.

**Fix.** Every dated fact counts, whatever its source, in both places.

**Test.** `TestASettingFromAnySourceHasItsDate`.
