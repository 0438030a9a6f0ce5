# An empty, drawn or repeated `--set` erased bad news

Found by: a tester (clients and connectors).

**How it showed.** A BIND with a static K1 was a `go` with `--set updates=`, `updates=null`, a leading space or a mix. `--set assumed=users` deleted what the import had assumed. Of two `--set restarts`, the first was dropped.

**Cause.** The value was copied over the cell that was read, and only the exact word `automatic` was withdrawn. Pairs were collected in a map.

**Fix.** Values are trimmed, and an empty one or `null` is refused. A contradicted host takes only `manual` or `package`, and no candidates. `assumed` is merged. `--set`, `--key` and `--upstream` refuse a second value for one name. A first attempt checked the withdrawn values by laying them over the first row, which refused sound imports whose first row had candidates.

**Test.** `TestNoSpellingOfABlanketSettingHidesBadNews`, `TestSettingsThatSayNothingAreRefused`, `TestWhatTheUserAssumesJoinsWhatTheImportAssumes` and `internal/cli/testdata/import_inventory.txtar`.

**Cost.** A script that passes an empty `--set` must leave it out.
