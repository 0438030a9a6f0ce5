# A branch of a seed's run had no past

**Found by** a tester who compared the views of a run with several seeds.

**How it showed.** A branch of `real` was judged from its last performed step on. The same branch of `real-seed-7` was judged as if nothing had been performed, so a search could move what was past.

**Cause.** A branch's past was bounded by the saved steps that it shares. A seed's run has none, and its branch takes those steps itself.

**Fix.** Such a branch's origin counts the steps that it keeps, and has the record's trouble on any seed. The ledger bounds that count by the record's past, from log format 8 on.

**Test.** `internal/cli/testdata/whom_to_chase.txtar`.

**Cost.** None. Branches that are already saved stay as they are.
