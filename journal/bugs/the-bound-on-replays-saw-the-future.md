# The bound on replays saw the future

Found by: the tester of the fixes to sealing, who amended records near the bound on the real program (fixs-later-end-splits-the-kinds, fixs-later-fault-doubles-the-work, fixs-later-large-replies-double-the-work). It came with [the new bound](../luck-without-a-list.md), and was never released.

**How it showed.** Under a thin margin, a later end, fault or reply size turned an earlier `go` into `undecided` under the same key. An amended record then differed from a fresh run.

**Cause.** The work was the steps of a real play. That looks ahead to skip, plays a twin from the origin for any later failure, and plays candidates that so far only echo another. And resolvers counted as alike only if their outages were, which are drawn up to the plan's end. I had taken the first of these for too small to matter, and missed the others.

**Fix.** The work is counted from what the root and the resolver do before the phase's end. `upTo` cuts the behaviours there, for the count and for the kinds.

Fresh seeds of the second test later found one more way. An observation after the phase gives a resolver readings that hold only from then on, and a later TTL changed their number. The count now leaves those out. Leaving them out of the kinds too, and cutting the others' spans at the end, failed `TestAllOfOneKindFareAlikeInTheirReplays`.

**Tests.** `TestTheWorkOfReplaysGoesByNothingLater` and `TestTheWorkOfReplaysIsTheSameWithAnyFuture`.

**Cost.** The count is now an estimate, so the bound holds the time less tightly. In return, a faster simulator changes no decision.
