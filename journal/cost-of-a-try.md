# What a played try costs, and why there is no tape

## Problem

[The budget](play-budget.md) put a try in lasting overload at 525 ns, and a lean kernel with a flat tape at 160 to 200. The aim was to halve the play of `echoing-storm`, `nightly-storm`, `starved-spill` and `recurring`. **That was missed:** see the last table.

## Profile and roofline

These are the shares of the play alone, at a quarter of the size, before any change.

| % | `echoing-storm` | `nightly-storm` | `recurring` | `random-7103` |
|---|--:|--:|--:|--:|
| The runners' rules, with their log | 19 | 25 | 30 | 28 |
| Fetching actors, and the rest of a turn | 18 | 12 | 7 | 10 |
| Filing | 13 | 14 | 15 | 18 |
| Telling, withdrawing and checking tickets | 17 | 8 | 27 | 13 |
| Counting and reviewing lines | 6 | 28 | 7 | 8 |
| Whole resolvers | 8 | 6 | 1 | 8 |
| The leader | 18 | 8 | 10 | 13 |

The rules take 45 to 70 ns for each ticket, so a play that kept nothing would be three to four times quicker at most. Each other step already took only 10 to 25 ns. The prototype's figure leaves out the leader, the bounds and the whole resolvers, which are 30% of `random-7103`.

In 17 fresh random workloads, whole resolvers took 38% of the first ten core-seconds, and runners 12%.

## The tape

A tape holds only the tickets before a cue's `Ahead`, so that it stays in the processor's cache. That was tried with today's slots: no runner went beyond `Ahead`, and the window was capped. These are core-seconds of single runs on eight threads of a busy machine.

| Widest window | Entries beyond `Ahead` | `random-7103`, 18 days | `echoing-storm`, 8 days around its storm |
|--:|--:|--:|--:|
| 6 days | 12 | 10.5, 10.9 | 9.6, 9.9 |
| 36 hours | 0 | 8.3 | 9.8 |
| 9 hours | 4 | 9.6 | 8.9 |
| 9 hours | 0 | 9.1 | 9.0 |
| 2 hours | 0 | 10.4 | 9.7 |

What the tickets save, the further turns cost: at 9 hours, issuing fell from 1.2 to 0.6, and fetching and running rose from 2.8 to 4.5. The prototype escapes that with a state of 128 bytes and no base. And narrow windows take up to three times the exchanges. **So neither the flat tape itself nor the lean runner was built.** By a count of instructions, the tape would gain a fifth over tuned slots.

## What each change gained

Unless it says otherwise, both builds shared one core, at a quarter of the size. A *span* is the wait on ideal cores, worked out from each task's processor time, at full size.

| Change | Input | Before | After |
|---|---|--:|--:|
| Fetch 32 actors at once, and not those of one word (unpinned) | `echoing-storm`'s storm | 10.2 | 9.1 |
| Tickets keep their bands, and runners tell short series as draws (unpinned) | The same; `random-7103` | 10.7; 11.1 | 8.3; 9.2 |
| Short series become tickets in calm time too, with the last two | `nightly-storm`, to day 290 | 7.5 | 6.7 |
| Four entries ahead for twelve, and crowded slots split by 8 seconds | `random-809`; the storm | 7.9; 7.9 | 6.2; 7.3 |
| Dials for quick series, with the last | `random-803` | 6.2 | 5.7 |
| A window that is mostly scanned narrows to four strides | `recurring`, 14 days | 14.6 | 13.4 |
| One pass to tell, and a stub's site in the check | `recurring`; `nightly-storm` | 11.7; 5.2 | 11.1; 5.6 |
| The leader passes over idle sites (unpinned) | 100 resolvers at 64 sites | 10.0 | 8.7 |
| [The deal begins each round with a drawn part](#the-deal) | `halvard`, span of 16 troupes | 0.72 | 0.36 |
| Further lotteries have no figures | `halvard`'s most load, span of reading | 0.48 | 0.15 |
| A gauge's seconds are worked out on all threads | `halvard`, the same | 0.34 | 0.21 |
| Late beats give up sooner, and a site that goes back builds only the next window | `random-216`, span of adding up | 0.76 | 0.38 |

### The deal

A portion is in the order of its kinds. With 16 troupes it has eight hands, so each of eight threads got one kind, and the slowest took three times the mean.

## Tried, and taken out

| Option | Outcome | Commits |
|---|---|---|
| Tickets on cards of 256, which any slot can use again | A sixth less memory, and 5% more time | ab04282f, 519400f4 |
| Ceilings: no ticket for a draw that would be lost with twice the share | About half of `recurring`'s tickets, but only 7% of its time, and nothing on three others | 717bbc47, b048821d |

## Wrong guesses

- **That calm tries would be much cheaper as tickets than as lines.** Counting and reviewing fell from 11 to 3 of `nightly-storm`'s 45 core-seconds, and issuing and telling rose by 6. Adding them straight to the bounds, and playing the actors again at a site's first news, was not built. Its eight rolls would pay back most of the gain, by estimate.
- **That the loops were bound by their instructions.** Halving those for issuing and checking gained 2%. The time moved to the same waits for memory.
- **That the tier of caches was why a troupe's threads were uneven.** `halvard` has none. Caches now use all threads, which was not timed.
- **That a change could be timed under the old profile for the compiler.** New functions are not inlined by it, which hid about a tenth.

## On 32 idle cores

These are medians of three, with the worst run after them, for the cast and the play alone. Each gave the same shares. *After* also has a quicker cast and huge pages, which are not of this work, and a fresh profile for the compiler.

| Input, up to day | Wait at d819fe7c, s | After | And with rounds counted as dearer | Play's core-seconds | Exchanges |
|---|--:|--:|--:|--:|--:|
| `halvard`, 640 | 3.8 (6.0) | 2.7 (3.0) | 2.5 (2.8) | 27 to 25 | 98 to 77 |
| `echoing-storm`, 480 | 9.1 (13.0) | 7.6 (8.3) | 6.2 (6.2) | 115 to 87 | 873 to 554 |
| `nightly-storm`, 290 | 2.9 (3.9) | 2.3 (2.5) | 2.2 (2.3) | 35 to 30 | 120 to 81 |
| `recurring`, 110 | 5.1 (6.7) | 4.2 (4.5) | 3.9 (4.1) | 68 to 61 | 285 to 192 |
| `random-7103`, 184 to 202 | 5.2 (6.3) | 3.9 (4.0) | 3.1 (3.3) | 59 to 44 | 149 to 55 |

The first run before was on a machine that had just started. A round costs about 4 ms there, and the pace had assumed far less. Twice as many parts as threads gained no more than the rounds that they spared.

A second set of runs tried a round as three and eight times dearer again. `echoing-storm` gained up to a tenth, `recurring` lost as much, and `random-216` took up to half as much more processor time.

It also tried threads that spin for 4 ms between two loops, in place of sleeping. `random-216` went from 3.3 s to 2.6, `echoing-storm` from 6.3 to 5.4, and `recurring` stayed at 3.9. That cost 25% to 65% more processor time, which other lotteries and runs want, so it was a trial only, and is in no commit.
