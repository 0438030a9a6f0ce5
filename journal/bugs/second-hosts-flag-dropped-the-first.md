# A second `--hosts` dropped the first fleet

Found by: a tester (clients and connectors).

**How it showed.** A failing host vanished, and the rehearsal was a `go`.

**Cause.** The flag kept its last value.

**Fix.** `--hosts` may be repeated. An import refuses a second `--owners`, `--plan` or `--observed`.

**Test.** `internal/cli/testdata/import_inventory.txtar`.

**Cost.** None.
