# How often a resolver's quiet life is simulated

**Problem.** The census, the cast and the verdicts each took resolvers from the origin, and a `go` did so nine times. The plan was one pass: the cast would also give the records, and only those whom a drop had touched would be played again. We measured first, built the parts that pay, and left the single pass unbuilt.

Figures are core-seconds of `halvard`, from single runs on three to six threads of a busy machine, where they vary by a tenth. "2%" is the same plan with that limit, which is a `go` after four lotteries. Waits are from 32 idle threads. Every digest stayed.

## Who is touched

A resolver counts if any try of its own was dropped. Of an opaque one, only the last candidate was looked at.

| Lottery | Touched, of 2 million | Caches, of 2,000 | Its round of verdicts |
|---|--:|--:|--:|
| None: a root that drops nothing | 0 | 0 | 13.5 |
| The records' | 483,000, of which 424,000 are the fleet | 152 | 17 |
| The most load | 735,000 | 850 | 20 |
| Each further candidate, through `review` | 273,000 | 476 | 11 |

The drops lie in `review` and `revoke`, from day 536 to day 627. The clients of touched caches were not counted.

So three quarters are never touched, but **the cast has done little of their work.** Bringing 1.43 million actors to the play takes 5.9: 1.1 to draw them, 2.8 to coast, and 1.5 from the last start to the frontier. It keeps no account, and sees neither the rest of the plan nor the forwarders and further candidates, which are a third of the verdicts.

| Design, estimated from the profiles | Saves | Costs | Net |
|---|--:|--:|--:|
| The verdicts resume from a runner and an account that the cast has left | 4.3 | 1.0 to make the resolver again, 1.7 to keep both | 1.6 of 55 |
| The cast plays on to the end without drops, and only the touched are played again | 6.5 | 4.5 | 2 of 55 |
| Both | | | 5 of 55 |
| The play names the touched, and the others are judged against a root that drops nothing | 1.8 to 2.8 | 250 KB in each task | The same |
| Further lotteries recall the records of those whose runner meets no drop | 17 | 5 | 12 of 170, only at 2% |

None was built. Each needs a hundred lines or more, holds only where the verdicts are computed by the process that cast the resolver, and gives a wrong record if one drop is missed. The last is the best of them, if a `go` comes to matter more than the rest.

**Roofline.** One quiet life with its records is the 13.5 above, and the touched need about 4 more. The first lottery now has a census of 6, a cast of 11 and verdicts of 17. A perfect single pass would leave about 28 of those 34. Half needs a cheaper life, and not fewer of them.

## What was built

| Change | Commit | Input | Before | After |
|---|---|---|--:|--:|
| Later lotteries begin with the first one's runners (`stock.go`) | d604550a | 2%, a later cast | 12 | 3.3 |
| What that costs a plan with limits | | The first cast | | About 1, and 250 bytes for each actor |
| The lottery with the most load looks for a calm before it is cast | 426c3726 | README, that lottery | 31 | 11 |
| That look begins where the first census left off | 7712aaf3 | The same | 11, in three rounds | 7, in two |
| Like resolvers are cast together | 99bcca70 | The play, in three runs side by side | 27.8, 28.4, 30.5 | 27.2, 27.1, 29.9 |
| Threads take turns at a census's tiles | d0c18b69 | Its tally's wait, in seconds | 0.22, 0.20, 0.19 | 0.18, 0.17, 0.18 |
| Several threads read a large column | c7673e6b | The same | | Not timed |
| Huge pages before a large cast | 3e993ca2 | The play's wait, in seconds | 5.8, 3.9, 3.7 | 3.9, 3.1, 3.0 |

The look before the cast [went wrong three times](bugs/a-look-before-the-cast-went-wrong.md).

**Huge pages** had been tried four times, and judged by core-seconds on a few threads. They save few of those. But on 32 threads each round waits for whoever met the most faults, and the kernel's time fell from 8 core-seconds to 2. They have a price on a virtual machine that hands its free memory back to its host: there the first touch took 1.5 to 8.8 core-seconds in the kernel, against 2.8.

## Little memory

A troupe had no runners unless a third of the budget held two whole ones for each actor. So under 1.5 KB each, every turn began at the origin. With runners but the least ration, a play took only 1.2 times as long. So runners are now folded (bde1d629): a base differs from its node's pattern in 11 to 19 of its 62 words as a rule, and a head from its base in 6 to 12.

| Budget, and KB for each actor | Before | After |
|---|---|--:|
| Ample | 57 | 52 |
| 1,640 MiB, 1.2 | At a quarter of the size, a sixth of the play's days after twice a whole run's work | 66 |
| 1,450 MiB, 1.06 | The same cliff | 74 |
| 1,100 MiB, 0.8, without the memory guard | | 75 |
| 1,300 MiB, 0.95, with it | | 331 |

**The manual's least, 0.5 KB, is still a cliff.** At the storm the play holds about 620 bytes for each actor: 72 for the actor, 128 to 150 folded, and 400 in lines, tickets, points and the conductor's blocks. Once that is over four fifths of the budget, the troupe is cast again without runners. To go on, shrink the lines and points, which outgrow their ration by half. [That was done later](wait-of-the-play.md#little-memory).

| Also tried | Result |
|---|---|
| No pointer in an actor (2aa6dcae) | The collector's time at 1,100 MiB fell from over 14 to 3. Kept. |
| Cells of 224, 176, 144 and 112 bytes, at 1,100 MiB | 108, 82, 81, and unfinished. Large ones crowd the rest, and in small ones a base does not fit. |
| More room for lines before they are tidied, or spare rolls kept | 93 and 96, against 81 |
| A collection before each later cast, so that it reuses the last one's pages | No steady gain: most are reused anyway. |

## Wrong guesses

- That the touched fleet is most of the verdicts. It is a fifth.
- That a closer look could leave out those whose home is not in view. Any of them may flood other sites, and finding that out costs two thirds of counting them.
