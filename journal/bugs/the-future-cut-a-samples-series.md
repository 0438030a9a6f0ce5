# A phase's sampled load depended on the plan's end

**Found by** making a plan four times as long, with 17,000 resolvers whose clocks drift.

**How it showed.** An earlier phase kept its key, and had another `needed`. An amended run could so differ from a fresh one, begin its play elsewhere, or raise an alarm.

**Cause.** A resolver's tries are exact, but they are told singly or as series, as the proofs allow. A sample's roulette, its steady rates and its rough lives all go by those series.

**A wrong guess.** The two known inputs pointed at a resolver's class: its drift is bounded to the plan's end, and its margin is that of most sets. But the rules' shortcuts read a dozen more figures of the whole plan, such as its longest freeze and all its algorithms. In 105 of 220 random inputs, some later change cut an earlier phase's tries otherwise. Fifteen of the test's nineteen kinds of change did so.

**Fix.** The tries are cut anew, by a rule that reads only them, the restarts and the resolver's state (`resolver.Reteller`).

- Tries with the same place in their fetch join a run for as long as their gap stays the same. Runs end with each phase.
- At each restart the state foretells the next life. Lives in a row that go as foretold are told together, roughly in a sample. A scheduler that has a proof of just such lives skips them at once.
- The roulette goes by the sorted result, and no longer by where the scheduler happened to stop.

So the sheets are the same to the byte with the automaton and without it. The spare automaton, and the learning that only kept the order of the shards out of the figures, are gone.

**Not built.**

- Classes by the plan so far would have mended the two inputs, and left the other figures.
- Taking each phase's census in a plan that ends with it needs no rule. But it plays the sample, its caches and an automaton once for each of up to 65 phases.
- Counting every try by the second [cost `nightly` six times as much](../census.md).

**Cost.** None that shows. `halvard` took 125, 115 and 144 core-seconds before, and 117, 114 and 118 after, in turns on a crowded machine.

The scheduler's steps in the first census are the same within 3% in nine of 14 large workloads. They are up to 15% more in four, and 60% more in `two-hour-containers`. That is because a resolver without a class now plays each of its uneventful lives, where the roulette used to leave it out. For 100 that restart every ten minutes among 20,000, the census took 3 to 5 core-seconds in place of 0.2 to 1.2. But its room for what it may have missed fell up to a hundredfold, and the whole rehearsals took 11, 12 and 13 in place of 25, 49 and 8. Those are single runs.

Fewer series also mean less thinning elsewhere. So `needed` is lower by up to a fifth in some phases of `halvard`, and higher by a sixth in one of `lossy-chain`.

**Tests.** `TestThePlansEndReachesNoFigureOfASample` has the two inputs. `TestTheFutureReachesNoSampleOfAnyKindOfInput` compares the sheets and figures of random ones under changed futures, and with those of the rules alone. It passed on 1,350. `TestTheFutureReachesNoPhaseOfASampledPopulation` compares whole reports.
