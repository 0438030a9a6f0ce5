# Three fields did not do what the manual says

Found by: the review of d138f83.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| kept-hides-read-only | With `state: kept`, `read_only_from` was ignored, and a `no-go` became a `go`. | A written state replaced the one that the date had set. | The date applies to `kept`, unless a mix or a candidate names `read-only`. |
| mend-repeats-own-draws | A second push to 95% reached exactly those who had the first. | A mend's installs had the draws of the resolver's own. | Each mend's installs and anchors have their own. |
| second-mean-gap-redraws | A further schedule of restarts "repaired" hundreds of resolvers. | All `mean_gap`s were folded into one process. | Each keeps its draws. The most frequent stays a process, and the others are listed. |

**Tests.** `TestADateMakesAKeptStateReadOnlyUnlessOthersAreMeant`, `TestAMendsInstallsHaveDrawsOfTheirOwn` and `TestAFurtherScheduleKeepsTheRestartsOfTheOthers`.

**Cost.** The restarts of a second `mean_gap` are simulated one by one. No workload has one.
