# A semicolon in a cell could begin a formula

Found by: tests of the exports.

**How it showed.** The owner `x;=1+1;` was exported as it is. Split on semicolons, it has a formula.

**Cause.** Only the start of a cell was examined.

**Fix.** What follows a semicolon gets the apostrophe too.

**Test.** `TestNoSemicolonBeginsAFormula`.

**Cost.** None.
