# The rules forgot the sites as they were before a change

**Found by** a review of every rule that looks back in time. The plain scheduler shares those rules, so no comparison with it could show this.

**How it showed.**

- A frozen site that had missed a roll of the ZSK was retired, and resolvers validated from that second. Had it thawed instead, they would have been `unknown` while its data was cached.
- A `max_reply` was too low for ten minutes. The clients of a plain cache without TCP validated, although a real one may fetch at any hour.
- After the play's end, a resolver was said to fail for the minutes between a raised `max_reply` and its next retry. In the whole play, a drop had moved that retry, and it validated.
- By the code alone: a probe before an observation was taken to be sure by the sites of the observation's day.

**Cause.** Each layout's World is indexed as if its settings had always held. That keeps the future from the past, but also the past from the present.

**Fix.** `World.succeed` gives each World what the last one leaves: a change is something that the root takes back, a change of reply sizes is a hazard, and a site that was behind as it was retired puts everybody in doubt for its longest TTL. `sureToVerify` asks the layouts of the probe's time.

**Not chosen.** Leaving a retired site one part in a billion for a TTL would have needed no new rule, but it would have failed resolvers with what that site no longer sends them.

**Tests.** `TestWhatARetiredSiteServedLingers`, `TestAPlainCacheMayMeetABriefLimitOnReplies`, `TestADropCanMoveARetryToWhenASiteChanges`, `TestASecondSightingGoesByWhatTheHostWasServed`, and on drawn inputs `TestNoFailureIsSureThatAChangeOfASiteMayEnd`.

**Since.** The rule for a retired site has given way to [a wider one](a-copy-outlasted-its-layout.md).
