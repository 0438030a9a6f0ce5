# Waiting for a go

## The problem

`halvard` with `limits: {users_failing: 2%, after: 72h}` took twice as long as without, on any number of machines. Its steps followed each other:

| Step | Processor seconds | Waited for |
|---|--:|---|
| Two censuses | 8 | |
| The records' play | 52 | The censuses |
| Verdicts | 20 | That play |
| Two closer looks at the most load in `publish` | 10 | The censuses |
| The play with the most load | 73 | Those looks |
| Its judging, and replays with other lots | 22 | That play |
| Lotteries 2 and 3, through `review` | 23 | That judging, on most seeds |
| Their judging | 21 | Their plays |
| The check of luck, in three to six rounds | 2 | All lotteries |

These are of seed 1 on a busy machine, where the plays' figures include threads that spin. The fixes since 42831560 had cost nothing here: 211 processor seconds against 225 in one run each, and 22, 36 and 17 s on 96 workers of one core against 21, 36 and 17.

**The limit is the censuses and the play with the most load.** All else can go on beside that.

## What changed

Each guess is used only if it turns out to have had the very same inputs, so no report changes.

| Change | Its own gain |
|---|---|
| The check of luck goes on beside the lotteries. A further lottery changes no margin, so its claims are known from the records. | 1.1 s off the chain on 96 workers |
| The closer looks go on beside the rest of their play, which is held as a play of its own. | 0.6 s off the chain there |
| A lottery is judged once it has dropped nothing for a TTL, as if that were all. | 0.7 s there: the play's last 25 exchanges |
| Lotteries 2 and 3 begin with the records' play if each can have half a crew, and are judged unasked. | [It gained nothing at full size](small-machines.md#attempts-at-full-size), and is gone. fceacba8 has it. |
| The play with the most load gets the widest crew. | It had had 32 of 96 workers, and taken 18 s. |
| The records' round also tallies by home, and a lottery simulates only those whom a drop can reach. | Judging lotteries 2 and 3: 21 processor seconds to 11.5. The records' round costs no more. |
| Later lotteries wait for the first drop under the most load. They had guessed it, and all 14 were begun twice. | At scale 0.01: 104, 109 and 113 processor seconds to 81, 82 and 107 |
| Drift is tried on all workers, and no task carries a tally that it does not read. | Two tasks of 1.8 MB are gone. Drift went from 0.38 s to 0.14, on different clusters. |
| The first pass of drift also finds the shards that the summons must visit. | An update of an inventory reads its chunks once for luck, and not twice. |

The first three are read off the timelines of two clusters, and were not switched off singly. With all of them, and the quicker exchanges of the same days, a `go` on 96 workers took 7.7 and 8.2 s where it had taken 16 to 22. Only 0.4 s of that followed the play with the most load.

On one machine of 32 cores only less work helps. These took turns, and the machine was slower than the one on which 42831560 took 9.5 s.

| Seconds, every run | 42831560 | 65b7fa6b |
|---|--:|--:|
| Seed 1, four lotteries | 20.3, 16.4, 15.5, 15.2 | 15.0, 14.7, 14.2, 13.9 |
| Seed 22, two | 12.8, 12.4, 11.9, 12.0 | 11.8, 11.7, 11.4, 11.1 |

Only populations from 131,072 get the new guesses. Forced on smaller ones they cost up to twice the processor time, where the first phases are no `go`.

## Options that lost

| Option | Why |
|---|---|
| Guessing on one machine of 32 cores too | It took 1.4 times as long, on a host that was itself busy. |
| More positions for the summons | It merges resolvers of one kind within a position, so its bound on work goes by the 32. Merging over all would be the better rule, and would change decisions. |
| A round of its own to scout for the summons (4b79fb90) | It read every chunk once more than needed. |
| Tallies by home without the records' help, by simulating the touched against both lotteries | Not built. The touched are half of the work. |
| Skipping the check of luck in a search's trial that is no `go` anyway | Not built. It would change the decisions of its other phases. |

## What stands in the way

- **The play with the most load** has 100 million events against the records' 31, and its profile is flat. It was 6.3 s of the 7.7, and a wider crew is the only cure that I know.
- Tallies by home gain nothing for a lottery that reaches `revoke`, whose storm touches every site.
- **Hastened replays follow no edge of the automaton,** and cost over three times as much as the others. They are a fifth of `remedy` on 40,000 resolvers. The process remembers them, but resolvers that restart at random each have their own.

## Wrong guesses

- That large resolvers of one program would share their replays once their users were left out of the key. That holds only for those without random restarts.
- That the tests would see a resolver wrongly spared. With drops at one site nobody fails, since the second try goes elsewhere. Drops at two sites caught the planted bugs for outages, differing sites and caches. The one for wrong clocks is still not caught.
