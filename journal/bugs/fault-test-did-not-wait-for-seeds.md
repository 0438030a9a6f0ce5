# The fault test of a rollover's books stopped waiting before the other seeds had their reports

Found by: the developer, while running the fault tests after the fixes to refusals.

**How it showed.** `TestBooks` found that a last report had no result on two seeds, where a replay had one. The report was truthful: those seeds were still being computed.

**Cause.** The test's client knew an unfinished seed by the words of its reason, which had changed.

**Fix.** It goes by the seed's `open`. The checker, the workload and the limits are the same.

**Test.** `TestBooks`.
