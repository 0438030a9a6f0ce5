# Where a play's wait goes, and what its threads do meanwhile

## Problem

The aim was a third off the wait of the play, on 32 cores, after [the cost of a try](cost-of-a-try.md) had been tuned. **That was met only where rounds are many and brief.** Elsewhere the gain is an eighth to a quarter. The other aim, to play 20 million resolvers in 10 GB, [was met](#little-memory).

## Profile and roofline

These are seconds of whole plays at fd8d846a, on 32 idle cores, from a clock around each step of each round. *Work* is the parts' mean, and so the roofline for any way of sharing it out.

| | `halvard` | `echoing-storm` | `nightly-storm` | `starved-spill` | `recurring` | `twenty-million` | `random-9002`, 110 days |
|---|--:|--:|--:|--:|--:|--:|--:|
| Rounds | 91 | 494 | 371 | 430 | 1,635 | 126 | 2,236 |
| The cast, with the first round | 0.6 | 0.9 | 0.6 | 1.3 | 0.8 | 4.1 | 1.1 |
| Work | 0.8 | 2.9 | 5.8 | 3.5 | 29.7 | 12.5 | 1.6 |
| The slowest part, beyond that | 0.3 | 0.6 | 1.4 | 1.5 | 8.2 | 2.5 | 1.6 |
| Parts that begin late, or take turns | 0.3 | 0.8 | 0.9 | 1.6 | 5.1 | 0.4 | 3.3 |
| The rest of the troupe | 0.2 | 0.3 | 0.4 | 0.4 | 2.8 | 1.0 | 0.5 |
| The leader | 0.5 | 0.6 | 0.7 | 1.9 | 15.5 | 7.3 | 1.1 |
| **Wait** | 2.8 | 6.1 | 9.7 | 10.2 | 62.1 | 27.8 | 9.1 |

So a third to seven tenths of a wait was no work at all. Turns are three fifths to three quarters of the work. Within them no function has over a tenth: the rules are half, and the rest is filing, in memory that has gone cold since the last round.

## What each change gained

These are single runs of the play's wait in seconds, one after another on one machine with 32 idle cores. Each column adds to the one before. The first run met a machine that had just started, so that figure is from the table above. The host was a little quieter for the last column: its first rounds, which hardly changed, were 5% to 20% quicker.

| Input, up to day | c5f99fdc | Pieces, a team and a fresh profile | A head start | Two parts for each thread | In all |
|---|--:|--:|--:|--:|--:|
| `halvard` | 2.78 | 2.67 | 2.49 | 2.29 | 18% |
| `starved-spill` | 9.98 | 8.91 | 7.87 | 7.42 | 26% |
| `echoing-storm` | 6.72 | 6.10 | 5.77 | 5.18 | 23% |
| `recurring`, 130 | 6.39 | 6.28 | 6.13 | 5.00 | 22% |
| `nightly-storm`, 380 | 3.07 | 3.18 | 2.91 | 2.68 | 13% |
| `random-9002`, 100 | 5.55 | 4.37 | 3.94 | 3.54 | 36% |

Core-seconds did not fall. They are within a tenth of what they were, but a quarter higher for `random-9002`, whose threads spin.

- **Pieces** (43c03fc6). Lines, tickets and points are kept in pieces of one size, which all parts share, in place of lists that double. That takes an eighth to two fifths off the peak memory, and about nothing off the time: what copying cost is lost again, since the processor reads ahead only within a piece.
- **A team** (1638ed2d, d7795d28). Go wakes its threads one after another. With helpers that stay awake for 0, 2 and 20 ms, `random-9002` took 6.2, 4.4 and 4.1 s. `starved-spill` took 9.3, 10.0 and 9.3, for up to half as much more processor time. So they stay for 2 ms, and only while loops are that brief.
- **A head start** (23042a61). A part that has answered makes its logs longer until the next cue comes. That takes two fifths to three fifths of the turns off the rounds. It adds about an eighth to the work, in logs that a flip then voids. Only a troupe in the conductor's process has one: on other workers, the threads would have to leave off for the encoding and the network.
- **Two parts for each thread** (751ad304), from 16 threads on. The pace then also takes a round for twice as dear, and the two were not timed apart. In another set of runs, three parts gained no more. Two take up to a fifth more memory, which leaves `starved-spill` with a quarter more than it began with. So a tight troupe has one.

These were timed on a busy machine, side by side, in core-seconds.

| Change | Input | Before | After | Kept |
|---|---|--:|--:|---|
| A page's tickets are bounded by each round's peak, without cells (02a5e4d1) | `halvard`, sweeping and telling bounds | 3.7 | 2.4 | Yes |
| A waiting fetch's rate is worked out once in a turn (fe9e627d) | `recurring`, runners to day 115 | 20.9 | 20.1 | Yes |
| Tickets are sorted into slots 2,000 at a time | `nightly-storm`, issuing to day 290 | 7.2 | 7.5 | No |
| A runner takes over as soon as the whole resolver has been brought | `starved-spill`, to day 330 | 54 | 59 | No |
| Windows and counts of 12 or 24 days, for 6 | `halvard`, after the first round | 20.4 | 21.1, 20.5 | No |
| A runner that does not flip logs 16 entries ahead, for 4 | `echoing-storm`, to day 480 | 60.5 | 63.2 | No |
| No head start for an actor that has flipped within days | The same, what is left in the rounds | 75% | 100% | No |

Those that were not kept had nothing to trade, and are in no commit.

## Not built

These are estimates from the profiles.

- **Calm tries straight into a bound.** Filing them is a quarter of `nightly-storm`'s play. But everybody would be played again at each of its eight rolls, which leaves an eighth at most, on that one workload.
- **A runner of 128 bytes.** Fetching and copying runners is a twentieth of a play.
- **Leaving out those whose home has room.** It would take most of `starved-spill`'s play. But any of them may flood the other sites, so each must still be simulated, and the bound on their own site would rest on a sample.

## Little memory

[The cliff](one-pass.md#little-memory) was near 1 KB for each actor. With pieces, lines of 24 bytes for 32, actors of 32 for 48, and the conductor's points in batches, a tight play holds about 450.

| `twenty-million`, one run each on 32 cores | Wait, s | Core-seconds | Most in use after a collection, MiB |
|---|--:|--:|--:|
| With room | 28.5 | 745 | 32,616 |
| In 10 GB: 0.5 KB for each resolver, or 0.65 for each actor | 39.4 | 964 | 7,603 |

The reports are the same. **There is little to spare:** the guard acts at 7,629 MiB, if a second collection finds as much. The process needs about 100 MB besides, so `halvard` in 1 GB is still cast again without runners, and takes six times the work. Of a tight actor's bytes, 131 are its folded runners, 100 lines, 60 tickets, 58 the actor, 55 the conductor's and 32 points.

## Wrong guesses

- **That a worker hands the cue's context to its troupe.** It does not, so the team at first never reached one. It now goes with the cue.
- **That bounds without cells were why `echoing-storm` had 584 rounds for 494.** It had 590 with them. The cause was not found, and the wait was the same.
- **That a scaled workload shows the same costs.** An eighth of `recurring` takes 345,000 rounds, and the whole 1,635.
