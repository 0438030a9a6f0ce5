# The search for earlier help makes updates slow

Found by: timing the commands at the gate.

**How it showed.** With 100,000 resolvers, a fourth update of every row took over 5 s.

**Cause.** The gate simulated every resolver of every earlier update again, twice, however few users they had and however harmless the update was.

**Fix.** It skips an update whose resolvers have no more users than the margin. Of a large one it first tries a sample, drawn by users, and tries all only if somebody in the sample is harmed. The sample misses harm beyond the margin with a chance below e^-32. Under an earlier plan, whose margin is not known, all are still tried.

**Test.** `TestAnUpdateOfAllRowsHidesNoFewThatJustExceedTheMargin` guards the answer. No test asserts [the times](../cost-of-model-6.md).

**Tried first.** Skipping small updates alone left the update of every row at 8.5 s.
