# Fewer lotteries and fewer rounds

**The problem.** At 2 million resolvers a play costs 60 to 1,000 core-seconds, and a round of verdicts 15 to 80. A `go` took four plays wherever one resolver was large, and a `no-go` was noticed only at the budget, or once in each phase.

Figures are core-seconds of single runs on four cores of a busy machine. The play itself became faster meanwhile, so trust the counts more. `halvard` has `users_failing: 2%, after: 72h` unless it is the README's example.

## Measuring a thin margin

Given the shares, a resolver can be replayed alone. So the 256 largest stakes are replayed with 128 other lots, and the users that those fail beyond the lottery's own are held against the margin. On `halvard` that takes under one core-second.

**We guessed that this would leave `halvard` two lotteries, and it does not.** Against the records' shares no large resolver fails in any of the 128. Against those of the most load, some fail in `review` in 126, and in 7 they alone have more users than the margin of 1.0 million. That margin really is thin, so `review` keeps four lotteries. `revoke` swings by 450,000 of 1.3 million, and so the last two stop before its storm.

| Option | Against it |
|---|---|
| Leave out the swing under the most load, or count it only if one lot in ten breaches | It would give `halvard` two lotteries. But that swing is the only evidence about the other candidates' luck, and the tenth would be fitted to one input. |
| Hold no further lottery where nobody swings | A replay keeps the shares fixed, and other luck may give others. Very cheap plays still get some. |
| Count only failures that outlast `for` | A brief one can join two breaches that are each short enough. |
| Leave out the most load where the sample shows no doubtful load on a short lane | A sample proves nothing about a few loud resolvers. |
| Judge only the large resolvers in a further lottery | The rest would count as unknown, and have more users than the margin. |

| Change | Its own gain |
|---|---|
| The replay | `halvard`'s last two lotteries end with `review`, and their rounds take 10 for 20 each. `random-210` at 0.3% of its size holds 5 lotteries for 16. |
| Later lotteries begin at the first drop under the most load | 37 each on `halvard`, whose `publish` may be short and drops nothing. With the replay, those two plays take 41 for 148. |
| A small population's lotteries are played side by side | On four cores, 12.1 s for 16.1, 1.4 for 1.9 and 1.7 for 2.1, in three workloads at 1% of their size or less. Large ones are not: a worker takes a second play of the same inputs for that of a lost leader. |

The further lotteries of `halvard` took 457 before and 205 after, with the same decisions. In 24 storms with 100 large resolvers at the edge of failing, the replay asked for all the lotteries that the old rule did, and the same two were `undecided`.

## The poll

A poll takes each resolver with a chance that follows its users, so that about 100 stand for a breach, and counts them a quarter too high. We first meant to use the large resolvers alone, but those cannot show a `no-go` that comes from many small ones.

- On `random-201` to `-228` at 2% of their size, polled each second on one core, 19 were told as a `no-go` within 25 s, and no alarm was false. Six were told at the first poll. Three ended as a `go`, and six were still playing. A poll took 0.01 to 0.3 s.
- At the budget, a clear `go` plays on with no round. A breach that an interim has found in the time already played ends the play with none. Neither moves the end between machines, since the poll is the same on each, and the round would find that breach again.
- An interim that only seals phases waits 30 s for 10, and none follows one that met a `go` still to be tested.

## Searches

`remedy` on the README's example took 698 in all: 21 whole passes without overload (about 375), 15 small ones, and one played `go` in four lotteries (88 s of its 195). Fourteen of the passes are other seeds. The first four of those only teach the margin that the answer needs, and the ten are what the option promises. So none was removed. At a tenth of the size the search takes another path, with twice the passes, so count them at full size.

`size` asked before each try whether its overload lasts, in a rehearsal of its own. It now skips that where a plan with no more capacity was brief. On `storm` at a tenth, that left 3 of 30, and took 110 for 135 with the same answer.

`sweep --earliest` already plays only what is a `go` against a root that drops nothing, and is unchanged.
