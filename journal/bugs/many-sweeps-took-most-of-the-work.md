# An operator with many sweeps took most of the work

**Found by:** `TestFairShares`, because a planted bug went uncaught. Its eight sweeps had the same files, and so counted as one. With eight that differ, the real binary failed too.

**Cause.** Each sweep was sure of a place, so eight had eight at each coordinator, and a colleague's one had two. A worker shares its time evenly only while both operators have a round there, and a small run spends much of its life between rounds.

**Options.** Each figure is one run, on four shared cores, with rehearsals of 28,200 resolvers. The large operator's count includes those that she had begun before.

| Rule | Her rehearsals for each of his | His time, against alone |
|---|--:|--:|
| As it was | 4.8, 3.6 | 3.7, 4.0 |
| He gets as many places as she has sweeps | 1.9, 2.2 | 3.5, 3.1 |
| A sweep is sure of a place only while no colleague waits (chosen) | 1.4, 1.5, 1.5 | 2.4, 2.4, 3.1 |

The first row had 16 rehearsals of his, and the others 32. In the last run he was fastest beside her, but his time alone had fallen from 6.8 to 4.7 s. So the test blames her only if the count agrees with the time, and CI does not time it.

A worker that ignores operators gave figures like those of the real binary, under the first two rules. That planted bug is caught by `TestOperatorsShareAWorkerEvenly`.

**Test.** `TestManySweepsGetNoMorePlacesThanAColleaguesOne`.
