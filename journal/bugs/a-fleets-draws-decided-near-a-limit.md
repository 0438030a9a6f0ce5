# A `go` near a limit rested on the draws of many small resolvers

Found by: [the test of seeds](../luck-without-a-list.md#the-test-of-seeds), on random inputs.

**How it showed.** Each of 300 resolvers fails from its next fetch until its helper runs, and about as many do so at once as the peak allows. The phase was a `go` on some seeds and a `no-go` on others, by timers alone. So it was for 300 small caches with clients, and for fleets that lose 30% of their packets.

**Cause.** A replay changes one resolver, and the drift keeps everybody's draws. Nothing asked how far a sum of many draws may move.

**Fix.** In the pass that tries the drift, whoever fails is played once more with other draws. What then goes away is a failure by chance, and the sum of the squares of those users estimates the variance of each minute. A `go` must have room for four standard deviations, and so must the exposure. A cache that cannot break `users_failing` alone counts with its clients. Failures that no draw changes add nothing, so a plan may still use its limit to the last user.

Two caps keep small counts from needless doubt. The spread is at most twice the users of all but one of those who fail by chance. And up to 65,536 resolvers, it is at most the users whose fate four more draws change at all.

| Option | Result |
|---|---|
| The spread of the whole failing share | Not built. It takes fixed anchors for chance. |
| Only resolvers within the margin | With a margin of no users that is nobody, and three of the first five inputs still failed. |
| Each resolver with its own users only | 300 caches with 5 or 20 clients each were a `go` on one seed, and a `no-go` on 5 of 16. |
| Without the second cap | Four clients that could fail, under a limit of five, were `undecided` on one seed of three. |

**Tests.** `TestTheDrawsOfAFleetDecideNoPhaseNearALimit`.

**Cost.** `halvard` at 2% stays a `go`, in 141 and 144 processor seconds before and 147 after, on a busy machine. An earlier form of the rule took 143 and 154.

**What this left.** A seed on which none or one failed implied no spread, and sound caches had no part in it. [A later fix](a-few-were-lucky-together.md) changed the draws and the second cap.

**Large caches,** which a tester of this fix found. A cache over `users_failing` did not count with its clients, and its replays move it alone. But the peak may have room for several such caches. With 100 that each have 1% of the users and fail for four hours, under a peak of 17%, 2 of 16 seeds were a `go` and 4 a `no-go`. Now every cache within the peak counts, and none of those seeds is a `go`. `TestTheDrawsOfLargeCachesDecideNoPhase` failed before. It also counts a cache whose clients have others and never notice its failures, which can cost a needless `undecided`.
