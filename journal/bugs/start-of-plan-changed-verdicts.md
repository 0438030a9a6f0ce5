# Moving a plan's start turned failures into a go

Model 5 replaced the fixes below by [one simulation from an origin](../origin.md).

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

## The property test found the rest

Under `-property-cases 1500`, 13 of 36,000 lives still differed. The test was then widened to the first phase, faults that last into
the plan, the signer's faults, slow sites, chains and pairs of caches, `forward_first`, `seen_before`, lasting clock offsets and odd hours.
A tester (clients) found five of these by hand as well.

| What was wrong | Cause | Fix |
|---|---|---|
| The clients of a cache that overslept were `unknown`, or validated beside a sound cache | Its set was older than the timeline's first | `Timeline.WithHistory` goes back two more lives of a signature, whatever the population. Any older set has expired. |
| A restart before the start did not set the timers: false `go`s and false `fails` within one TTL or probe | Every cached set had a random age | `rhythm.go` counts from the last dated fetch, through retries |
| An outage that lasted into the plan failed nobody at first: a false `go` | Everybody began with a set | One begins with what is left of its last, or failing. Shunning and falling back are under way too. |
| A resolver was not in doubt before a past observation, and its owner and helper acted then | The past had an observation rule of its own | It awaits observations as the plan's own time does |
| A clock that is ahead did not see a frozen set expire, and one an hour slow never learned | Dates were judged by true time, or for a whole cycle at once | The last 256 signing cycles are played for a clock that rejects a part of each |
| A site without capacity served: a false `go` | Only outages were read | A capacity of 0 is an outage. The past has no other overload. |
| Clients saw a key that their cache had not fetched, or had its TCP of the start | A gap lacked the copy's keys and the cache's path | Gaps hold both |

Three faults were in the plan's own time. A home site that was out still counted among the replies (`TestASiteThatIsOutServesNoSet`).
Two starts in one second counted as a life without a reply. And a key that a mend had added was dropped like a shipped digest.

A tester then broke these fixes.

| What was wrong | Cause | Fix |
|---|---|---|
| A date of years ago kept a fleet in step to the second: a false `go` and a false `no-go`, and a regression | A rhythm lasted for ever | It lasts 90 days (`TestAnOldDateKeepsNobodyInStep`) |
| Clients of one cache began in step, which doubled a storm: a regression | Their first copies ended with the cache's | They have an age of their own again |
| BIND's probes kept to a restart, although the end of a hold-down moves them | The past did not count from there | It does |
| A BIND woke too early, and had not stalled, if its clock was set late | It overslept from its start, not from its last fetch | It does so from that fetch, and keeps its stall |
| A PowerDNS 5.2 overslept only under the earlier start | The two copies of `forwarder_retries_expired` differed | Both cover a set that has really expired |
| Each client of a cache with many restarts took up to 90 ms | It scanned all gaps at each | A binary search |

**Tests.** Those in `recall_test.go`, and two property tests. `TestMovingTheStartChangesNoVerdict` keeps its kinds of input and its strict comparison.
`TestMovingTheStartChangesOnlyWhatIsDrawn` has the wider input. It forgives a difference if the later start gives the earlier one's record
under one of 300 seeds, and, where only the later validates, the other way round too. Steps now come at 01:37, since at midnight they fell in the very second of a fetch.

**What was rejected.** Playing the past with the plan's own rules would be exact. But without skipping it costs every fetch since the
first date, and skipping needs a timeline that begins at that date, which depends on the population.

**Cost.** Processor seconds of `rehearse` on one core of a busy machine, one run each. Half of the resolvers are BIND and half Unbound,
the TTL is two days, and the plan lasts ten days, or in the last row an hour. A wrong start is `clock_offset: -400d, clock_set_after: 10m`.

| Resolvers | Restart, on average | Key published | d138f83 | 052a747 | 8125608 |
|---|---|---|--:|--:|--:|
| 10,000 with a right clock | daily | 60 days ago | 0.09 | 0.10 | 0.12 |
| 10,000 with wrong starts | monthly | 60 days ago | 0.11 | 0.26 | 0.37 |
| The same | daily | 60 days ago | 0.39 | 3.5 | 5.1 |
| The same | monthly | 2 years ago | 0.10 | 1.9 | 2.4 |
| 10,000 that are two hours slow | monthly | 2 years ago | 0.11 | 0.17 | 1.2 |
| 10 with wrong starts | each second | 33 years ago | 0.07 | Given up at 15 | 2.6 |

So a past restart costs about 9 microseconds. Their number had no bound, because the limit on restarts counts only the plan's own time.
Now those that follow one within a 4,096th of its age only keep its clock from being set, so no resolver plays more than 60,000
(`TestDecadesOfRestartsArePlayedInBursts`). On four cores, `halvard` took 20.5, 21.6 and 25.5 processor seconds in the three builds.

## A third round

Most of what was left had a slow clock, and [that no longer validates by luck](slow-clock-validated-by-luck.md). Reading the other cases, and counting
failures in whole fleets under two starts, showed these. One record at a time had hidden the first two, since another seed forgave each.

| What was wrong | Cause | Fix |
|---|---|---|
| A fault that ended minutes before the start failed nobody: a false `validates` | The last fetch was played again with the start's reply | One that has not asked since is still failing |
| Bad signatures that ended just before it failed those who had recovered | Their drawn last fetch fell into the fault | It moves to the fault's end. A probe that leaves the cache does so in the past too. |
| An Unbound had a second sighting minutes after a start | A first gap longer than the mean left room for one more turn of the cycle | No probe comes before the second |
| A client learned a key that its cache lacked | A cache that exits on a read-only disk left no trace of its service before that | It does |
| A BIND's hold-down ran on behind a cache that may hand on an expired set | The past restarted it only if the first reply had the key | It goes by the set that is cached, as the plan does |
| A shipped digest survived a first start beside a frozen site, by the luck of the home site | A trusted signer never counted as disputed | It does in the set that makes the state. This was in the plan's own time. |

**Tests.** `TestAFaultThatEndsJustBeforeTheStartFailsThoseWhoHaveNotAskedSince`, `TestNoProbeFollowsAStartWithinMinutes`, `TestACachesPastRestartsItsClientsHoldDown`
and `TestAFirstStartMayMeetAFrozenSite`. A tester (review) showed that the property tests had been narrowed twice. Half their cases now have steps at midnight again,
and the strict one has as many forwarders as the wide one.

## A fourth round

This one took the cases in which only the later start validates, from 30,000 plain and 9,000 wide ones. A tester (the model's last fixes) found the first and the last row.

| What was wrong | Cause | Fix |
|---|---|---|
| Forwarders recovered with their cache from a fault just before the start: a false `go`, and a regression | A cache that still held bad or expired signatures counted as giving errors, after which a client asks at once | Its gap names that set, and the client waits for its own retry |
| A client began a hold-down in an outage that followed bad signatures | It was given the root's set, which its cache never got | The same |
| A BIND did not stall behind a cache that only a frozen site's small, expired set could reach | The past lacked the rule for an unsound set that fits | It has it |
| A BIND began to learn a shipped signer that one site lacked, by the luck of a home site | A signer counted as undisputed if it was trusted | It must be stored. This was in the plan's own time. |
| A client whose clock was ahead got a frozen set only if its cache's home was that site, which the past does not know | Sets with the same keys counted as alike until one was about to expire | One that a freeze has left behind is a choice, so the client has the worst luck. This was in the plan's own time too. |
| A BIND behind a PowerDNS 5.2 lost its day of failure after bad signatures: a false `go` | The past lacked `repeats_reply_for` | It has it |
| An owner repaired a client days sooner | [An expired copy started the time again](expired-copy-restarted-the-owners-time.md) | It no longer does |
| With one site 30 minutes slow, half of a fleet began by failing: a false `no-go` | The last fetch went by the home site alone, and so did a cache's clients | Both go by the sites that would be asked |

**Tests.** Those in `recall_caches_test.go`.

**What failed.** A cache was also made to hand on its sound set after bad signatures had begun. Then 4 of 200 clients failed where the earlier start has 38, which was a false `go`:
a client's copy ends with its cache's, but the past draws their ages apart. So there a client still gets the root's set, and too many fail after a fault that is shorter than the TTL
(`TestAShortFaultJustBeforeTheStartFailsNoMoreForwarders`).

## A fifth round

The developer read the cases in which only the later start validates, from 10,000 plain and 17,500 wide ones. Four had a client that failed for good under the earlier start. Two of those are fixed.

| What was wrong | Cause | Fix |
|---|---|---|
| A client learned a key from a cache whose path was too small for the set with that key | The cache's last set was taken to lack only the keys of the reply that never came, which could be a frozen site's | It lacks all that it does not hold |
| A client with a slow clock learned a key that a frozen site lacked | The sites' sets were ranked by its clock when the cache fetched, but accepted by its clock later | They are ranked again once it has caught up |

**Tests.** The last two cases of `TestACachesPastGivesNoClientAKeyTooSoon`. Such cases are too rare to count, so a copy of the wide test drew about twice as many forwarders and frozen sites, and several times as many
slow clocks and small paths. Of its 12,000 fresh cases from 6000000, 185 differed before and 152 after. In 60 and then 49, only the later start validated. No record came to differ that had not.

**What failed.** Keeping the earlier ranking, and adding only the keys that the sites dispute by now, left the case with two caches wrong. Of 193 cases that differed among another 14,000, it mended 22, and the fix above 31.

In the other two, a cache hands on its last set for some hours after a fault has begun, and the client's fetch falls into those hours or not.

**Still open.** [Both tests still find differences](../../docs/internals/testing.md#properties-of-the-verdicts), in either direction. A slow clock may fail under one start and be `unknown` under the
other (`TestAForwarderKeepsInStepWithItsCacheBeforeTheStart`). In 18,000 fresh cases, what only the later start lets validate was short: the last second of a retry
with a clock that is 18 days ahead, or three minutes before a helper's run, where an observation had put the timers in step. Earlier cases had such a clock fail for up to 83 minutes.
A few clients of a cache beside a fault learn a key under only one of the starts, so a later one can still give a false `validates` that lasts.

No small rule is known for these. Most hang on the very second of two timers, a client's and its cache's, which the past draws apart. The one fix left is to play the past with the plan's own rules, which was rejected above.
