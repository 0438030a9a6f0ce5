# A large run's `go` rested on an approximation of the load

Found by: the review of d138f83.

**How it showed.** Only runs of up to 20,000 resolvers and 57 days were played query by query. Above that, ten staged storms were a `go` that playing contradicts. In one, 500,000 resolvers failed for ten hours each; the check of the load noticed, and the correction rounds then cleared it.

**Cause.** The shares are expected values from a sample. The check, the corrections and the allowances for chance and lasting overload each covered some of the ways in which that errs, and none was a bound.

**Fix.** From the first phase in which a site has less than it `needed`, a `go` stands only if it was played (`engine/gate.go`). The play begins at that phase, from resolvers that were fast-forwarded, and is limited by a count of events (`engine/play.go`). A `no-go` that rests on overload is played too where that is cheap, and is `undecided` if playing does not show it. The check, the count of what was served, the corrections, the retrials and both allowances are deleted.

**Test.** `TestAfterAShortageAGoStandsOnlyIfItWasPlayed`, `TestANoGoThatPlayingDoesNotShowIsUndecided`, `TestFiguresThatPlayingContradictsSaySo`, `TestAPlayThatBeginsLateHasTheRecordsOfAWholeOne`, `TestAPlayShowsProgressAndCanBeCancelledAndTakenOver`, `TestKnownStormsAreNoGo`, and the fault test `TestThePlay`.

**What failed.**
- No bound on the harm after a first drop was found. The dropped come back in step, may miss a key and then flood, so even excepting `overload` bounds nothing.
- With a flood's query at the price of an event, a small twin with a day of floods was too dear to play. It now costs a quarter, and nothing in a second in which nobody heeds an answer.
- `remedy` first gave each site exactly its `needed`, and trimmed from there. It had not ended after 38 core-minutes on the README's example. It now adds an eighth, and trims only where playing is quick. That takes 10 core-minutes.
- Sixteen lotteries for every thin `go` made tiny runs take seconds. One is now enough if it drops nothing or overload does little of the harm, and idle seconds are passed over.
- The play is bound by the latency of memory, and a profile showed nothing cheap to gain.

**Cost.** Model 4. Some rightful `go`s are `undecided`: [the evidence](../../docs/internals/testing.md#the-overload-rule) counts them. `examples/storm` with limits that it meets takes 70 s in place of 0.4, and a budget of 2.5 GiB; with 1 GiB it stops and says so. A successor, or an amendment of a later phase, plays again from the first short phase.
The corrections also gave some `go`s records with the load that overload itself causes. Those records now lack it, and the report says what playing showed.

Three fault tests changed. `TestThePlay` replaces `TestEveryFurtherRound`, since there are no further rounds. `TestVerdictsThatFailedTheCheckAreNeverServed` is gone with such verdicts, and `TestStoredBlocksThatFailTheirSealAreComputedAgain` has its wrong blocks. The plan `nightly`, which tests the solver's legs, has lost its limits, because two plays took nearly all of the test's patience.

The fault tests now play their runs too. Their package takes about eight minutes on 32 cores, so the test command allows a package 30 minutes in place of Go's ten; no test's own limit has changed. `TestBooks` ran out of time on two cores until [its idle site no longer counted as short](idle-site-was-short.md).
