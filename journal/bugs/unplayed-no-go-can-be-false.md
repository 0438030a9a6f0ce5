# A `no-go` that was not played could be false

Found by: the developer, in 3,000 fresh random inputs.

**How it showed.** Decided as too large to play, four phases were a `no-go`, but a `go` in the yardstick's lottery. One is chance: it is a `no-go` in 13 of 20 lotteries. The others were one in none of 20, and each had a cause of its own. [The rule for a clear `no-go`](no-go-rested-on-an-estimate.md) is unchanged.

## A late cache handed on an expired set

In input 7700291, 47 resolvers failed of `signature-expired`, most for an hour. The first guess was that no overload was involved. But a cache's copy had ended with its signatures, and its first try for the next was dropped. For those seconds the old copy stood in, and its clients rejected it. The play had the same flaw whenever its own lottery dropped that try, and an outage of the cache's home site did it without any overload.

**Fix.** The clients of such a cache wait, as they do for one that has just started (`Resolver.awaitsNewSignatures`). The first fix missed a TTL that ends a few seconds before the signatures.

**Tests.** The scenarios `cache-awaits-new-signatures` and `cache-renews-just-before-expiry`. `TestCachesThatAwaitNewSignaturesAreAsInThePlainScheduler` guards the fast path.

## A new TTL doubled the load

In 7702851, overload failed 2,647 resolvers by the records, and none when played. The fetch that brings a new TTL was counted in the old class's pool, and as a surge of the new class. Only resolvers in step had been spared that. So a site at 70% of its capacity had a storm whenever the TTL was raised: 35,509 of 36,000 failed, for 2 when played.

**Fix.** Such a surge takes the place of the pools that are losing members (`overload/changeover.go`). `needed` still counts both, which errs on the high side. Marking the fetch in the census would be exact, but would have lowered `needed` too.

**Test.** `TestARiseOfTheTTLAddsNoLoad`. A cut of the TTL had [the opposite flaw](ttl-cut-hid-an-overlap.md).

## An outage was blamed on overload

In 7700216, 54,808 users were cut off because their site had no TCP, which the limits excepted. Their own retries filled its UDP, so their fetches were taken to be in lasting overload. And whoever was already waiting out an overload kept that cause through any outage.

**Fix.** A risk in which no site is in service for a route is never lasting overload, and a wait ends with the first fetch in it.

**Test.** `TestThoseWhomAnOutageCutsOffDoNotFailOfOverload`. `TestAWaitOutlastsAnOutageByAboutAPause` demanded the old wait. Its assertions now apply to a site without capacity.

## After the fixes

`TestANoGoThatIsNotPlayedHoldsInAPlay` has the three inputs. In 2,000 fresh ones from 8000000, and 100 of over 20,000 resolvers from 8100000, no phase was a false `no-go` or a false `go`. But the old code had none in the first 1,000 either, so that says little, and the rule is still tested and not proved.

**Cost.** Other records and figures of load in model 4. In those 1,000 inputs, two phases went from `no-go` to `undecided`, of which one was a `no-go` when played.

## Still open

In input 9800087 of over 20,000 resolvers, a fleet restarts at once and needs TCP of a site that takes 3 queries a second. The two phases of that storm are rightly a `no-go`. In the next, overload fails 12,949 resolvers by the records and 27 when played, so its `no-go` is false. The run's decision is right. With equal users and plain restarts the phase's decision was not wrong.

It was one phase in 3,100 fresh inputs, and came up too shortly before the release for a fix to be built and tested. The cause was not traced. `TestAnOverloadThatIsNotPlayedEndsAsSoonAsInAPlay` shows it.

**Closed in model 5.** The solver is gone, and with it this fault and its test. Records now come from playing every query, which the tests of `internal/sim/play` hold to the plain scheduler.
