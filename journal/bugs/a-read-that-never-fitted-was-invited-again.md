# A read that never fitted was invited to come again

**Found by:** a unit test of the [confinement](../confinement.md). No route of today is known to show it, since the large ones have a line or ask for room first.

**How it showed.** A request outgrew the whole budget while nothing else ran. It got status 503, so its client repeated it until its timeout.

**Cause.** A confinement cannot tell whose memory it finds, so it never blamed the request.

**Fix.** A stopped `GET` gets 409 if no other request was under way at any time beside it, and under half of the budget is in use once it has ended. The memory was then its own. A write still gets 503, since it may have been saved. So does a read beside others, such as one that waits for a report: they are stopped together, and 409 would end the wrong one's wait.

**Test.** `TestOnlyAReadThatNeverFitsIsRefused`, `TestARouteWithoutAGuardOfItsOwnIsConfined`.

**Cost.** One more collection after a read was stopped.
