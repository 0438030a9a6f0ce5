# Runners, and what a played try costs

## Problem

A try that met an overloaded site cost 1 to 2 µs in the play, against 130 ns in the round of verdicts. A flip cost 30 to 40 µs, since the whole resolver was played again from a checkpoint of 3 kB, or from the origin. `echoing-storm` took 28 s for a target of 10, and `recurring` did not end.

## Roofline

A small program on 16 threads of the test machine gave these costs for each thread. The machine is virtual, and 32 of its threads did little more work than 16.

| Work | Cost |
|---|--:|
| A read that waits for memory | 420 ns |
| One that need not wait for the last | 37 ns |
| A cache line in a stream | 16 ns |
| The first touch of a gigabyte | 1 to 3 s. On a machine that had just started, `halvard` took twice as long. |
| The same, if it is read before it is written | About 15 s |

So bytes count, and not instructions. A try must be drawn (40 ns), told and added up (40), and checked (20), and is played again for the verdicts (60). Each life of a calm resolver must be listed (300 ns), and each resolver cast (6 µs). That makes 25 core-seconds for `halvard`'s play, 60 for `echoing-storm`'s and over 300 for `recurring`'s. The census and the verdicts add 20 to 40. At 16 cores' worth, `halvard`'s floor is about 3.5 s.

## What each change gained

These are single runs of the play alone, in core-seconds, on 12 to 16 threads of a busy machine. The same build differed by a fifth from run to run.

| Change | Workload | Before | After |
|---|---|--:|--:|
| A Runner takes contested fetches inside a Player, defeats and waits included | `halvard`'s verdicts | 22 | 17 |
| Actors keep two runners, and those take their turns | `halvard` | 86 | 92 |
| Lists are written before they are read (`memory.Fresh`) | `halvard` | 105 | 84 |
| Runners pass single restarts and new timers, and agendas do not grow | `halvard` | 84 | 77 |
| Lines are kept by the time, and not by the actor | `nightly-storm` | Over 335 | 293 |
| | `starved-spill` | 249 | 231 |
| Punctual resolvers go straight while sites only lag, and sure tries get no ticket | `echoing-storm` | 266 | 239 |
| The pace goes by what a flip costs | `recurring` at a quarter, for each day | 4.3 | 2.3 |
| Crowded pages are added up by the second | `random-247` at a quarter, to day 380 | 190 | 145 |
| Sure draws wait in a pile, and a page's band is not widened by its unplayed end | `recurring` at a quarter, for each day | 2.3 | 1.5 |
| Runners roll their own restarts and hold no pointer, a loose bound is counted again, and a cast coasts from the origin | `halvard` | 76 | 56 |
| A flip is in vain if the actor's last has hardly become final, and a recount waits until it has been paid for | 100 resolvers at a starved site, for each day | 0.42 | 0.15 |

## Wrong guesses

- **That the runner alone would give a factor of five.** It gave nothing at first. The rules were a third of the cost, and the rest was logs, tickets and bounds that reached weeks ahead, and were read again and again.
- **That wide windows save rounds for free.** With 97 days, `halvard` told 102 million tries where 19 million were contested, and held 5 GB. Twelve days at most are better.
- **That a bound may only grow.** After a storm, everybody who was played again counted twice, and twelve days were watched for nothing.
- **That flips are a measure of waste.** One ship's flip cost 300 entries, and the frontier moved a hundredth of the window in a round.
- **That spelling out each second of a storm's page would spare waits for memory.** `recurring` without its ships, at a twentieth, took 69 core-seconds with that and 66 without.
- **That huge pages would help.** Their first touch cost as much or more.

## Faults that the plain scheduler and a second run found

- A look into the past could end a run before its present second. The runner then seemed final too early, and 120,000 resolvers gave three digests in three runs. No small random input showed it.
- A resolver that was brought just to a single restart had passed over those that repeat, and its runner lost them. One input of 1,000 showed it.

## Not built

- **Letting the resolvers of a roomy site sleep behind the census.** By estimate it would take `nightly-storm` to a third, and `starved-spill` to two thirds. But their floods, and their tries after a rejected reply, reach the other sites, so they cannot coast. And the play would rest on a sample in every second.
- **Taking the records from the play.** That would save a fifth, but each actor would need its account.
- **A coarser rounding of the load,** which would spare most flips. A 32nd adds 5% to 38% to the time spent failing, by the kernel's prototype.

## The waits afterwards

On 32 idle cores, in seconds, medians of three, at 10c1fb75 and then c79ef120. These include the census's and the lotteries' changes, and come from different machines: `halvard` 10.7 to 8.0, the README's example 13.7 to 10.6, `storm` with limits 3.7 to 1.8, `echoing-storm` 28.5 to 17.8, `starved-spill` 33.1 to 22.1. `halvard` with 2% went from over 45 to 24.7, and `nightly-storm` takes 21.0.

`random-201` to `-221` with the 2% limit ran once each at 47bd1289, for 30 s, without a cluster. The host was crowded, and gave only 6 to 11 of the 32 cores, so this says little about the wait: three ended, two more had a certain no-go, and 16 were undecided. Eight of those foretold from 11 minutes to 18 hours at their pace. A cheaper try will not close that gap: lasting overload needs fewer events.
