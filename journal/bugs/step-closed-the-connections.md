# A step closed the open connections

**Found by:** a review of a fix.

**How it showed.** 150 resolvers filled a site's connections in the second before a step, and four more were answered in the next.

**Cause.** The lottery takes connections for a rate, and begins no sooner than the phase in which they run out, since no earlier phase may depend on that.

**Fix.** The census counts those that the earlier phase left open. For `tcp_idle`, only the others give the rate. Beginning the lottery earlier would still have answered the four.

**Test.** `TestABurstIsAnsweredJustIfItFitsTheFreeConnections`.

**Cost.** One more census, if the connections first run out within `tcp_idle` of a step.
