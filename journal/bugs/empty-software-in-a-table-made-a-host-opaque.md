# An empty `software` cell in the `--owners` table made a host opaque

Found by: a tester (clients and connectors).

**How it showed.** A BIND with a fixed K1 went from `fails` to `unknown`, without a note, and left the list of owners.

**Cause.** The table is read as an inventory, which makes such a row opaque. That `updates` was handed on as if the user had written it.

**Fix.** The table leaves it out.

**Test.** `TestAnEmptyCellOfSoftwareInATableSaysNothing`.

**Cost.** None.
