# Good news before the last day of a log lifted no lag

Found by: the test of every order of writes.

**How it showed.** A lagging bank signalled K2 on the first of two days in one log. The lag stood.

**Cause.** Only the last day of a log without a lag was saved, and the bank was not heard on that.

**Fix.** The last day on which each awaited resolver is heard is saved too.

**Test.** `TestNewsOfALargeResolverCountsOnAnyDayOfALog`.
