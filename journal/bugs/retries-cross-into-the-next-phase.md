# `needed` missed the tries that follow a burst, and more in short phases

Found by: a tester (load), and the developer, while fixing it.

**How it showed.** 10,000 resolvers that lose a fifth of their queries restart one second before a phase begins. About 2,000 try again five seconds later, but the new phase needed about 100. With a fall in capacity in that second, it was a false `go`.
The tester also found `needed` too low in one of a hundred inputs of weeks with 30 checkpoints, at worst 1,652 for 3,055. Those inputs were not kept, so a new test draws such plans, and cuts them around their busiest seconds. It and some staged inputs showed these causes.

| Needed, for what was offered | Cause | Fix |
|---|---|---|
| 554 for 937 | A tick has all the tries of its fetches, so later seconds lacked those after loss or an outage. | Each route's further tries count at its highest rate of the last retry budget (`lateTries`). |
| 13 for 1,742 | A fetch that loses fragments is listed by its answer, which came in the next phase. | Its beginning is listed too, for `needed` alone (`tellUnfinished`). |
| 13 for 200 | Resolvers that were born one an hour, with a TTL of an hour, were in step but never a surge. | The census's series are counted by their second in the period, and the largest throng may come at any time. (`throng.go`). |
| 37 for 128 | A cohort ends in 16 parts, each at its median, so the last 3% were lost. | The same. |
| 29 for 500 | An echo whose fetches take some seconds comes later in each lap than its cohort. | The same. |
| 182 for 579 | BIND's tries after loss counted only over TCP, like those after drops. | They count over UDP too. |
| 268 for 306 | A flood is still sent in the second in which an answer ends it. Only a site's return allowed for that. | Every flood's bound covers that second. |
| 90 for 100 | Changes of level were put off while they were small beside a site's whole load, even if they were all its TCP. | They are weighed apart for TCP, and for load that goes to other sites. |
| 34 for 35 | A rare, loud flood had room only for its deviations. | It has room for a whole one too. |
| 0 for 2 | The ends of a jittered echo were rounded inwards, and a lane without load needed nothing. | They are rounded outwards, and every lane that anybody may ask has room. |

**Test.** `TestRetriesAfterLossCountInThePhaseInWhichTheyCome`, `TestRetriesAfterLossCountOverUDP`, `TestNeededAllowsForAThrong`, `TestNeededAllowsInAShortPhaseFor` and `TestNeededHoldsInPhasesOfAFewSeconds`. Each fails on any shortfall.

**What failed.** An exact count of every second would cost as much as there are fetches. Letting all echoes come at once would double `needed` for nightly restarts. The first bound took one route at a time, [which was too little](throngs-fell-under-every-floor.md).

**Cost.** A phase between two echoes now needs as much as an echo. The examples' largest `needed` is unchanged, and their other phases' rose by up to 3%. `examples/halvard` took 8% more processor time and 5% more memory, in one run each on a busy machine.
