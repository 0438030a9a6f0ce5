# Resolvers that overload defeats hundreds of times

This mechanism has been replaced: see [exact-overload](exact-overload.md).

## Problem

`ttl-5m` and `minute-ttl-tenth` were slower than at 76e6ec1, and 19 of `random-101` to `random-150` took over 12 seconds.
I solved each one's shares once, played a part of its shards under them, and counted the steps and failures of each group.
That covered 16 of the 19. The cost came in four kinds.

| Kind | Cases | What was counted |
|---|---|---|
| Real failures, at about four steps each | Nearly all, and `recurring`, `early-switch` and `capacity-hundredth` | 50 million to 7 billion failures. Four steps in five were fetches of resolvers that ask the root, or skips between them. |
| A draw for each fetch, in overload that defeats few | `minute-ttl-tenth`, `bad-clocks` | Up to a quarter of the time. |
| Going past thousands of one-second bursts | `ttl-5m` | 18,400 bursts at each of two sites, and half of the time. |
| Waiting out a burst, try by try | `random-108`, `random-122` | A third of the time, nearly all of it waiting for memory. |

## Options

The machine was busy, and runs of one build differed by a third. So each pair of builds shared one core at the same time,
which made their ratio repeat to about 2%. The figures are the processor time of the verdicts.

| Option | Commit | Result |
|---|---|---|
| **Draw marks for 64 fetches at once.** Where fewer than one fetch in 32 is defeated, only a marked one can be. | 9a72a22 | With the next two, 13% off `minute-ttl-tenth` and `ttl-5m`, 11% off `random-108` and 20% off `random-122`. |
| **Keep each site's chances together,** in order of time | 9a72a22 | See above. |
| **Play the resolvers of one site or cache together** | 9a72a22 | By itself 13% off `ttl-5m`, and 1% to 9% elsewhere. |
| **Struggle:** from a defeat on, go from edge to edge with only the fetch timers | 2c5c3b5 | 20% off `random-109`, 14% off `random-111`, 10% off `capacity-hundredth` and 9% off `recurring`. |
| **Tally a failure within one minute as one edge** | 3b6dd15 | 3% off `capacity-hundredth`. |
| **Step from burst to burst** where they are as frequent as fetches | e60808e | 17% off `ttl-5m`. |
| Draw the packet loss of a fetch that ends a wait by itself, so that it has an edge | 76568b8 | A twelfth fewer steps in `short-ttl`, and no time. Removed. |
| A bit for each second of a burst, and a ceiling for each hour | Not kept | No gain that stood out from the noise. It still looks at each fetch. |
| Struggle from any fetch in a risk, and not only from a defeat | Not kept | Nothing. |
| Leave out packet loss that is unlikely ever to cost a fetch | Only bounded | At most 9%, in one case of six. It would have been a second rule for loss. |
| End a walk as soon as a lossy resolver has drawn a long run without loss | Not kept | 5% off `lossy-chain`, and nothing elsewhere, for two more special cases. |
| One draw against a cumulative hazard | Not built | A series' hazard depends on its phase, which each defeat moves. The sums would be needed for every phase of every period. |

## Choice

The first six. Marks are addressed by the second and by the usual gap between the resolver's fetches, so a series reads
64 of them from five draws. Any two seconds are still independent, and a series at another gap is only slower to scan.
The plain scheduler asks the same `Lots` for one fetch at a time.

## Result

These are whole rehearsals in core-seconds, with both builds on the same two cores at once, and one run each.
They include the other changes of that day, to the [automaton](automaton.md) and the [solver](solver.md).

| Case | 76e6ec1 | Then |
|---|---|---|
| `ttl-5m` | 85 | 45 |
| `minute-ttl-tenth` | 172 | 105 |
| `recurring` | 177 | 92 |
| `random-105` | 195 | 101 |
| `random-121` | 180 | 121 |
| `lossy-chain` | 143 | 137 |

**Not every rehearsal can take 10 seconds.** A failure still costs half a microsecond or more, in draws, in branches that no
processor can foretell, and in its tally. `random-103`, `random-106`, `random-138` and `random-142` have from 2.5 to 7 billion each.
To be quicker, they would have to play a sample of the resolvers, and a record for each would be lost.

## Wrong guesses

- I expected a struggle to halve the cost of a failure. The work between two edges was only a tenth or two of it.
- I took the draws for the cost of `ttl-5m`. Marks alone gained nothing there, since it went past a burst for each fetch.
  Those bursts were a ripple of 0.01 in a lasting overload, which the solver now wears down.
- My first comparisons ran on different cores, and showed gains and losses of a third that were not there.
