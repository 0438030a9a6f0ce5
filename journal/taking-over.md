# Runners that can be made whole again

## Problem

Of 314 core-seconds in 18 random plans with a 2% limit, at 3% of their size, [runners](runners.md) took 45 and turns of the whole resolver 56. Timers in those turns gave a fifth to drawing and starting the resolver, a third to playing its past again from the origin or a checkpoint, and the rest to its new log. Nine tenths of that time went to resolvers for which a runner could stand before and after: they had only met an install, an outage or the end of a hold-down. Forwarders took 6%, and bogus flooders and doubt about 1%.

A runner also repeated the rules of tries and waits.

## Design

A runner now holds the few times that its shape lacks: those of its anchors, its clock's origin and up to three dates. It has 240 bytes, and with the behaviour that is all of the resolver. So it passes lost state and the end of a hold-down by itself, and where it is stuck, the whole resolver is made again in 2 to 4 µs and goes on with the same log. Checkpoints remain for forwarders, mended resolvers and those without a class.

`attempt` and `setbacks` hold the rules that both share. Only the loop over a fetch's tries is still written twice, since the whole resolver's also has lags, rejected replies and lost first tries.

## What each change gained

These are single runs on one thread, in processor seconds, at 1% to 6% of the size. Equal builds differed by a fifth. From the fifth row on, both builds ran at once on the same core, which brings that below 1% for a round of verdicts.

| Change | Measured | Before | After |
|---|---|--:|--:|
| A cache of moves, exact times, and strides over probes that postpone a timer | Resolvers in `nightly-storm`'s play, and `echoing-storm`'s | 7.9, 3.7 | 5.5, 3.5 |
| The whole resolver takes over from its runner | The same for `starved-spill`, and `random-235` | 3.4, 3.6 | 2.5, 2.8 |
| A runner tells the calm lives of a whole turn, but for cycles | `random-235`, `random-222` | 2.8, 1.7 | 2.2, 1.4 |
| An actor that has flipped keeps a middle | Catching up in `random-250`, `random-211` | 2.9, 0.8 | 1.0, 0.2 |
| A fetch's tries are one loop, and one entry each | Resolvers in `echoing-storm`'s play, and `recurring`'s | 2.2, 2.0 | 1.9, 2.1 |
| Risks are found by the page | Two rounds of verdicts of `recurring`, `random-222` | 3.7, 2.7 | 3.4, 2.6 |
| Verdicts race from three days before a risk, and not only in a second with drops | The same | 3.4, 2.6 | 3.0, 1.8 |
| Runners stand where a site limits its connections | Resolvers in the play of `halvard` with such limits | 3.6 | 2.2 |

All together, as medians of three on a shared core, against b3de8c10. The later build also has the troupes' other changes, such as a shorter reach. The digests are the same.

| Workload | Resolvers in the play | In verdicts, polls and replays for luck |
|---|--:|--:|
| `halvard` with 2% | 12.0 to 6.7 | 6.1 to 6.0 |
| `nightly-storm` | 7.6 to 3.5 | 1.8 to 1.6 |
| `echoing-storm` | 3.8 to 2.3 | 1.3 to 1.3 |
| `starved-spill` | 3.9 to 2.8 | 1.3 to 1.1 |
| `random-246` with 2% | 5.1 to 3.9 | 2.6 to 2.3 |
| `random-235` | 4.6 to 2.3 | 1.7 to 1.4 |

## What is left

An event of a runner takes 52 to 59 ns in a round of verdicts, against a floor of about 25. No line has over 3% of that round. A retry is a chain of two hashes, a site, a way and a band, with a branch at its end that cannot be foretold. The first cast is 15% of three rehearsals at a fifth to a quarter of their size, and is as evenly spread.

## Wrong guesses

- **That finding edges was most of a try.** It was a seventh, and the verdicts hardly gained by the cache.
- **That the layout of the shares mattered.** A flat array of 1,024 codes for each busy page changed four rounds of verdicts by 2% less to 6% more. The band settles most draws.
- **That the lines with the most samples were the cost.** Sparing the division of a lot, and counting through the sites in place of a search, changed nothing within 1%.
- **That it mattered when a runner leaves off for coasting.** Three days, twenty days and twelve lives were alike.
- **That a whole turn, being cheaper, should log less.** No difference.

## Faults that tests found

- A resolver with two cycles of restarts lost one when it was made again. The plain scheduler showed it in 8 inputs of 600.
- One that was made again took an observation without a date for the next that it awaited. Small inputs seldom give a class its quorum, so the plain scheduler missed that. `TestAResolverThatIsMadeAgainFromItsRunnerSendsTheSame` showed it in 5 of 3,000.

## Not built

- **Coasting for `forward_first` clients that send nothing.** They are an eighth of the whole turns that remain, and can land only at a restart.
- **Runners during an outage of their home.** That is about 5% of those turns.
