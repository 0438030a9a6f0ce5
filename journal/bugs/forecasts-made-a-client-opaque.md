# A client's forecasts made it opaque in one drawing and not in another

**Found by** the comparison of 400 plays with the plain scheduler. The veto of forecasts had brought it in.

**How it showed.** The play of `changing/154` panicked on a resolver without behaviours, and that of `changing/291` gave other shares.

**Cause.** A client with over 4,080 behaviours, forecasts included, became opaque. The cast of a play draws only an outline, which has other forecasts than the whole resolver. So one of the two could pass that bound alone.

**Fix.** Only the count of its own behaviours makes a client opaque. Forecasts past the bound are left out, since one that fails then stands for them all.

**Test.** `TestSharesAndRecordsEqualThePlainSchedulers` with `-cases 400`, as CI runs it.

**Cost.** None was measured.
