# `needed` lost bursts after an observation, in a TCP outage and under the sample, and grew with the capacity

Found by: a tester (load).

| How it showed | Cause | Fix |
|---|---|---|
| 3,000 resolvers in step needed 1,036 after their observation, and a `go` was false. | The end of their doubt cut their level in two. Its ends are spread over slots of different lengths, so it dipped, and the solver took the cohort to have left. This came with the count of doubtful load. | Any change of a fetching resolver's demand begins a spell, so it is listed anew. |
| 10,000 probes in step needed 103 while TCP was out, and a `go` was false. | A probe that follows a signature's end is listed by its answer, and these got none. | `tellTruncated` lists each such try, for `needed` alone. |
| 30 busy resolvers among 530,000 needed 450 for 1,500, with three seeds of twelve. | Only floods were sampled more densely, not the users of those who wait for a site. | Those are too. |
| A run of 2.6 million whose sites were given their `needed` then needed up to 11% more. | More capacity gave a thinner sample, and so more room for chance. | The sample no longer depends on any capacity. |

The tester also found a false `go` of forward-first clients behind an erratic cache. The lottery with the most load was held only if somebody was opaque or observed late. It is now held once anybody has been in doubt.

Three of 3,100 fresh random inputs had `needed` 2% to 17% too low, at 20 to 223 queries. They were not traced. The margins rose from a quarter and 10 queries to a half and 20, which covers them, but is no proof. In the next 3,000, input 2002281 needed 44 for 48. There a flood was ended by a site's return, and still reached it in that second, which is now counted. In the 3,000 after those, input 3000484 needed 0 for one stray try during another site's outage, for which every site now has room.

**Test.** `TestNeededHasABurst`, `TestNeededDoesNotDependOnTheCapacity`, `TestClientsOfAnErraticCacheArePlayedWithTheMostTheyCouldSend`.

**Cost.** `needed` is a fifth higher. A census of many small sites with much capacity counts up to four times as many resolvers, and one of small sites with little capacity fewer.
