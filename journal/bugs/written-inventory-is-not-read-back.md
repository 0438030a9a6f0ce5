# Rollcall refused inventories that it wrote, or wrote formulas into them

Found by: the review of d138f83. The new property test found the id `id`.

**How it showed.** `journal --inputs` and `remedy` write rows in order of id. A head office with as many users as its branches then came last, and was refused as totals (written-inventory-refused, remedy-refuses-own-inventory). An empty list of upstreams was read back as a name (upstream-list-written-wrong). An owner `=1+1` was written bare (formula-in-written-inventory).

**Cause.** The writer knew none of the reader's guesses.

**Fix.** Where the ids are unlike each other, the writer adds the empty note column `# no totals`, and sums are not looked for in such a file. Lists of upstreams are written so that they read as lists. A cell that a spreadsheet would run, or that would pass for a heading, gets an apostrophe, which the reader drops.

**What failed.** The first fix knew a written file by its rows, which all name their group and are in order of id. A tester showed that a database's sorted totals look just so, which gave a false `go`.

**The name `null`** (found by a tester, of the last fixes). A key, site or upstream with that name was written as a bare `null`, which is the default, and the JSON string `"null"` was dropped. A list now quotes it, a single name is written as `'null`, and the string is a name in `anchors`, `learned`, `site` and `upstream`. A bare `null` in CSV reads as before. `TestTheNameNullIsNotTheDefault` tests it.

**Not taken.** Refusing such names would not help runs that are already saved. Moving the suspect row does not work once subtotals are found in any place.

**Test.** `TestWhateverRowsAreAcceptedReadBackFromCellsThatNoSpreadsheetRuns`.

**Cost.** A negative duration is written as `'-2h`.
