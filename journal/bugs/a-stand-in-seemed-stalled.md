# A test's coordinator seemed to have stalled

**Found by** a run of CI on a crowded machine. Under the race detector, `TestASweepVariesGroupsBesideAnInventory` ended with "the report is not advancing".

**Cause.** A wait ends after 30 s in which nothing has advanced and no node is computing. The tests' stand-in for a coordinator never said that it was. That sweep has no margin, so each of its resolvers is replayed for its luck, and that took longer.

**Fix.** The stand-in says so while it computes, as a real coordinator does. The wait and the test are unchanged.
