# A seed's run and its branches showed no amendment

Found by: the review of d138f83.

**How it showed.** After the limit was raised to 50%, `report real-seed-2` said go and nothing else.

**Cause.** A seed's run took its run's inputs, but not the list of amendments.

**Fix.** It gets that list with every command. A branch of it also takes over the amendments that are not yet settled.

**Test.** `TestASeedAndItsBranchesShowTheRunsAmendments`.

**Cost.** Log format 4.
