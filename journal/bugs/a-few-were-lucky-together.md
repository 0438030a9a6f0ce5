# A `go` rested on the luck of a few resolvers or caches together

Found by: [the test of seeds](../luck-without-a-list.md#the-test-of-seeds), a tester who compared seeds on the real program (clients-fail-at-their-caches-hour, pair-of-caches-hides-luck), and inputs written by hand to break the fix.

**How it showed.** Each input was a `go` on some seeds and a `no-go` on others.

| Input | `go` before | `no-go` | `go` now |
|---|--:|--:|--:|
| Forwarders with a pair of caches, which get the new key 10 hours late. All users fail if both do. | 5 of 16 | 4 | 0 |
| Stale clients of 100 sound caches, who fail together at their cache's hour | 7 of 24 | 4 | 0 |
| The same with 12 caches | 10 of 16 | 3 | 0 |
| Two resolvers with 60% of the margin each, of which each fails at one hour in five | 10 of 32 | 4 | 0 |
| Two sound caches, with such clients | 7 of 32 | 3 | 1 |
| Two sound caches above 60 that get the key late (middle-caches-split-the-luck) | 2 of 16 | 6 | 0 |
| 300 that lose 30% of their packets, under a limit of three | some | 2 of 16 | 0 |

**Cause.** A replay moved one resolver, and [the spread](a-fleets-draws-decided-near-a-limit.md) saw only the failures that this seed had, each as if it came alone.

**Fix.**

- A cache's witnesses are played with *all* their caches at other hours. Those were played anew anyway.
- The spread counts whoever fails with some draws and not with others, whichever the seed's own is. Unless the first sample clears a claim, each gets four other draws as in the records and four under drift. Of over 65,536 resolvers, only those get them who have more than a 65,536th of the users.
- The clients of a cache count as one for what other draws of the caches change.
- Up to 256 resolvers and caches with an eighth of `users_failing` or more get 16 draws, in every sample. Their clients count as one by the nearest such cache, and again by the farthest. With the nearest alone, a middle tier passed for independent.
- Up to 65,536 resolvers, the spread is at most the users who fail at that time in some other draw.
- One replay of a large resolver that breaks a limit is too many. It had been allowed 10 of 1,024, and twice that under drift, so luck of just over one in a hundred often passed.

| Option | Result |
|---|---|
| Replay whole small populations hundreds of times | Not built. It is exact, but costs seconds for each `go` in which anybody fails by chance, and does nothing for a large population. |
| All mid-sized caches' witnesses as one panel | Not built. A panel counts no gains, so it would doubt any plan that uses 40% of its limit. |
| Cap the spread by all whose fate any draw changes, at any time | With 16 draws, `root-2018` with 1% stranded needed room for 46,000 users where 13,000 could join in. |

**Tests.** `TestTheDrawsOfAHandfulDecideNoPhase` and `TestTheHoursOfSeveralTogetherDecideNoPhase`.

**Cost.** `halvard` at 2% takes the same work. More plans near a limit are `undecided`. With 12 caches and a peak that allows 9 of them to fail at once, 2 of 16 seeds are. `root-2018` with 1% stranded and repairs after two days was a `go` on 2 of 6 seeds and a `no-go` on one, and is now no `go`.

**Still open** is the error of sampling. Sixteen draws miss a failure of one in five once in 35 times, which is the one `go` in the table. Of the four large resolvers that 5,000 inputs had shown, one is still a `go`. No more than one of its 768 replays breaks a limit, which a `go` allows.

5,000 fresh inputs, from 2140000, had two failures. Both have a loss of 30%, and neither is by timers alone. I tried each on 300 seeds:

| Input | `no-go` | `go` |
|---|--:|--:|
| 2144148, a fleet of 300 under a limit of three | 3 | 42 |
| 2141505, one large client of one cache | 2 | 80 |

The first is at the one in a hundred that a `go` must exclude, so `TestRareLuckOfAHandfulIsNeverMissed` is expected to fail. To show so rare an event on every seed takes hundreds of draws of everybody, which is the first option above.
