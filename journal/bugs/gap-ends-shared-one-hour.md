# Both ends of a gap set a resolver's timers to one lucky hour

Found by: [the test of gaps](../bounded-gaps.md#the-hour-of-a-change), once it drew any second for a change, and had four more plans.

**How it showed.** Each of these validated with a change between two dates, and failed with a change at some second between them.

| History | Plan | What the hour did |
|---|---|---|
| 2487 | A back-out | A cache kept the new signer's set for 14 hours more, and its client went on failing. |
| 5872 | An outage of 14 hours | A BIND's copy ran out in it. |
| 2270 | A switch 30.5 days after the publication | A BIND saw the key too late, and failed for good. |

**Cause.** Dates are whole days, and so are most steps. So both ends put each later fetch into the very second of a step, which is the best hour.

**Fix.** Such a resolver has [a timer that the model lacks](../untimed-fetches.md), from the gap's start. That rule gained two hazards, which a cache that does not validate had lacked too: the TTL after a set that somebody could not use, and a hold-down that can end less than two TTLs before the switch.

**Wrong guesses.**

- *Only a restart sets the hour.* So does the end of a fault of the path (5872).
- *A hold-down begins at the publication.* It may begin at the resolver's birth (2825), or when it begins to validate.
- *A key in the image needs no hold-down.* BIND stores none that is yet to be published (3811, 3162, 4149). The rule for bad signatures had the same mistake, and a row of its test demanded it. With the fault moved onto its probe, that row's BIND fails for good.

**Left to luck at first:** [a hold-down that begins late](late-hold-down-went-by-its-hour.md).

**Tests.** `TestNoDayOfChangeFailsAResolverThatValidatesInItsGap`, which always includes these histories, and `TestTheDoubtOfATimerReachesAllWhomItCouldFail`.
