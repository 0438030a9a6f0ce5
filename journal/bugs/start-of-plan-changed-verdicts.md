# Moving a plan's start turned failures into a go

**Found by:** the review of d138f83.

**How it showed.** An install before the start reached the stored state. A mend of the day before had held for ever.
A resolver learned while it was off. A mend's early install was dropped, and so was `published_since` for a signer.

**Cause.** Whatever was dated before the start was folded into the behaviour, and a formula guessed what had been learned.

**Fix.** The dates stay, and `resolver/recall.go` takes the anchors through them with the ordinary rules: births, restarts,
outages, installs, mends, observations, the root's faults, the resolver's path and clock, and the gaps of its caches.
A signer that is newer than another keeps its date, and is not in the default image.

**Tests.** `TestMovingTheStartChangesNoVerdict` compares random dated lives under two starts. `dated-before-the-start` and
`new-signer` in `test/scenarios/testdata/rules` give the verdicts.

**What failed.** The property test found four faults in the first attempt: an install before the observation of an unborn
resolver, a cache's lag, the size of the set before a key appeared, and a mend in the second of a start. It also
showed that a mend did not wake an anchor helper that had had nothing to do. It keeps steps a
day from other dates, because a start in the very second of a step races with a cache of random age.

**Cost.** A state that has always been read-only no longer holds keys that were published before the start.

## A tester of the fix found seven more

| What was wrong | Cause | Fix |
|---|---|---|
| A wrong clock at an earlier start was ignored: a false `go` | The past never waited for the clock | Each such start is played, with the timers that it puts off |
| A BIND that was off had stored a key of its image: a false `go` | An undated image counted as no older than its keys | That rule is gone, since an earlier start has no such rule |
| A TCP outage was ignored: a false `go` | Only UDP was read | A fetch needs a site for its own way |
| A Knot without TCP was not stranded: a false `go` | A gap did not say that the cache was slow | Gaps hold all of a cache's service that leaves a trace (`gap.go`) |
| A frozen site passed BIND and failed Unbound, a regression | The first reply and the clock's tolerance were left out | Both count, and a forwarder has its caches' sites |
| A BIND failed for good after a slightly slow clock | A key of unknown age dated from the plan's start | `heldSince`, and an observation keeps a key's date |
| An install between two observations was dropped, a regression | The first observation was discarded, or applied last | It acts at its date |

`TestThePastLeavesItsTrace` has each. The property test had come to forgive six hours of failure to everybody, and now does
only to those with a helper's timer and their clients. It also draws site faults, clocks that are set, images and repairs.
That showed that the past lacked BIND's stalled probes, a cache that oversleeps and one that is in doubt until it is observed,
and that a helper saw other sites than its own.
It also found a fault within the plan: a cache that rejected the set went on getting it over TCP while that was out
(`TestARejectingCacheGetsNoSetWhileTCPIsOut`).

**Cost.** A BIND, or an Unbound with digests, that has always run must learn a key of its image as it would under an earlier start.
Each restart since the first date is played for a resolver whose clock is set after it.

**Still open.** A cache that overslept since before the timeline's first set holds a set that the timeline lacks. Its clients
validated. Now they are `unknown`, but under an earlier start they fail once that set expires
(`TestACacheHandsOnTheSetThatItOversleptWithBeforeTheStart`). The timeline cannot reach further back, since it must not depend on the population.
With `-property-cases 1500`, 13 of 36,000 lives still differ, about half of them by this. The others have several faults at once, or dates that race.
