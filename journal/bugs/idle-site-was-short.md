# A site with one query in 80 seconds needed 29 a second, so months of a small run were played

Found by: the developer, while running the tests on two cores.

**How it showed.** `TestBooks` ran out of its minute of patience. Each of its runs of 3,700 resolvers took 2.4 million events to play, and dropped nothing.

**Cause.** Every lane that was asked at all had room for 20 queries of a small clump that the solver does not follow, although nobody in the run was in step.

**Fix.** That room grows with the rate of the surges so far, and is whole from the first outage or cycle of restarts. Before that it is the skew of a thin Poisson load. Those runs need 14, and are not played.

**Test.** `TestAThinLoadThatIsNeverInStepNeedsLittle`, and `TestBooks` on two cores.

**What failed.** Holding the lottery with the most load first could not have helped: these runs had only one. A profile of it showed nothing that would halve its time.

**Cost.** None was seen. `needed` is up to 15 lower in a run without bursts.
