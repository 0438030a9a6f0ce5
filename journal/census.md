# A census from a sample

## Problem

Every rehearsal must find out whether any site is short, and what each needs. Most have no shortage, so this should cost a small part of the verdicts.

## Options

Processor seconds for `halvard` and `nightly`, from single runs on a busy machine.

| Option | Cost | Why not |
|---|---|---|
| Rates, with rules for who is in step (2ef3e40e) | Least | Ten kinds of shortfall were found in those rules |
| The play's own machinery on 130,000 to 260,000 resolvers, on the leader (4180db7a) | 31 and 116 | The leader worked alone, and loaded a whole inventory |
| **The workers log a sample of 33,000, and the leader adds it up** | 13 and 8, both with a closer look | |

## What makes the small sample do

- **All sites with a share have one grain,** and a site without any a finer one. Giving each site the same part of the sample failed: a small site gets the spill, retries and floods of a large one, and its margin was too fine for those. Thirty stale BINDs of 200,000 went unseen in one seed of six, and made a false `go`. Widening the margin only in outages left that. Loud floods are sampled more densely.
- **A closer look** takes eight times as many of all who may ask a site that is short only by the margin. A third takes 24 times as many. `needed` stays that of the first look, so that it depends on no capacity.
- **Russian roulette.** Each time that a resolver's log has doubled, it is left out or counts double. The margin grows to match. At first that made `halvard` short in every phase, because its loud resolvers have long logs. They now get more patience.
- **Steady series are a rate.** With a TTL of an hour, the sample had 1.7 billion tries. The phases of each period are counted for twelve days at a time, and only crowded ones go by the second. The fullest of the others joins the margin. With lives passed over in bulk, `nightly` fell from 61 to 10.

## The same figures everywhere

The fault test found two reports of one run that differed by one query. The tries of a log are exact, but how they are cut into series depends on whether the automaton or the rules played them. The roulette, the steady rates and the lives that are told roughly all go by those series, and the first 128 members of a class were played by the rules.

Making all three independent of the cut would have meant counting every life. In place of that, a census follows the automaton from the first member on, and stops at each phase's end.

We then blamed what was left on an automaton that had run out of room. That was a wrong guess: none of 18 large workloads filled it, and yet `many-steps`, `bad-clocks` and `expired-copies` had other figures with their shards in reverse. There were three causes.

| Cause | Mend | Its cost |
|---|---|---|
| A walk stopped whenever the player's count of steps, over all resolvers, reached a multiple of 32,768. | It counts from its own beginning. | None |
| A proof was prolonged only over the edges that others had already learned. | A census learns the rest. | `bad-clocks` 3.3 to 4.3 s, `halvard` none |
| A class lacked room. | Its members are played with a spare automaton of 4 MiB, and again with a new one if that fills. | With no room at all, `halvard` none, `many-steps` 3.8 to 7.9 s |

Times are of the first look on one thread, from single runs. The sheets of 19 large workloads are now the same to the byte in reverse, 11 of them also with an automaton of 1 MiB. That is no proof, so two sheets for one range are still not compared: a difference would raise an alarm.

Doing without the automaton would be a proof. With a stand-in of its own for each resolver's lives, that took 2.1 s for `halvard` against 0.9, 3.1 against 0.8 for `nightly`, and 5.4 against 0.9 for `lossy-chain`.

All that kept the order out of the figures, but not [the plan's future](bugs/the-future-cut-a-samples-series.md). The tries are now cut anew by a rule of their own, without counting every life, and the last two mends are gone.

## Figures in a played phase

The leader knows only the watched seconds, and which those are depends on the sharding. Only seconds with drops are sure to be among them. So a small population gets a second census against the final shares, which equals the plain scheduler's load. A large one gets the drops laid over its first census, and so does a small one after a million tries, [unless all is played](bugs/play-all-estimated-the-load.md).

## A cheaper closer look

Processor seconds for the whole census on three cores, from single runs.

| Change | `halvard` | `nightly` | `echoing-storm` |
|---|--:|--:|--:|
| Before: the closer look counted all load of the whole plan | 11.3 | 10.2, and then a play of 83 | 12.5 |
| It takes in only the lanes and the time in doubt, before the first real shortage; series are kept in piles | 6.0 | not timed alone | 5.6 |
| A third look, 24 times as dense | 6.0 | 14.9, and the play | 5.6 |
| That look counts its steady series by the second | 6.0 | 14.7, and no play | 5.6 |
| Idle TCP, and piles for the floods' steps | 4.8 | 13.4 | 5.7 |

In `halvard` the closer look's sheets fell from 70 MB to 11, the leader's tally from 4.8 seconds to 0.9, and all that is allocated from 2.7 GB to 0.2. `nightly` as a whole fell from 99 seconds to 19. The digests of all three stayed the same.

- **A view is one span and some lanes for each phase.** It ends where the first sample is over a capacity by its whole margin, since the play begins there anyway. Merely being over is no sign: at a grain of 122, three tries in one second are.
- **The third look alone did not clear `nightly`.** Its peak of 456 and the fullest steady phase of 173 came at different times, but were added up. The sheets of that look are small enough to count by the second.
- **No sample clears a lane of under 20 queries a second,** because the margin is ten grains. All four random workloads that were examined for a play from the first day had such TCP lanes, with no load at all. Hence the rule for idle TCP. It rests on the rules' never turning to TCP for loss or an outage alone, which a test holds over random inputs (3,000 passed).
- **The least buffer is taken as at most 1,232 bytes.** A heading holds only the least, so an observation that replaced the last such row would force a new census. With the ceiling, it hardly ever changes.
- **A look must be able to spare more than it costs.** The unit is one fetch by everybody, about 12 processor milliseconds at 2 million. A calm day cost the play 0.3 seconds at a TTL of an hour, and 0.03 to 0.07 at a day or two.

## Passing over a calm

`nightly` at a quarter of its size, with `tcp_per_second: 400` at the islands, has its last drop on day 400 of 549. Passing over the rest took its play from 49.7 processor seconds to 37.0, with two censuses of under 0.5 each and the same digest.

The first guess was that calm time is most of a play. It is not, at a long TTL: 3 of 66 seconds in `halvard`, and 14 of 215 in `echoing-storm`. Neither passes over anything, since their last phases are too short to pay for it. The random workloads that were timed at a tenth of their size spend most in the overload itself.

- **It goes by the phase at hand alone.** Knowing that no later phase is short would let more plays end. But where a census errs, a phase's records would then depend on later steps. So a calm that reaches the phase's end is taken at a quarter of the usual length, as a bet that no recast follows.
- **It waits for the last drop to fade.** A resolver that waits sends its retries, also over TCP, for up to a tenth of the overload's length more. Until then TCP cannot be called idle.
- With the thresholds at zero and a look every six hours, 150 random inputs passed over 290 calms. All but one equalled the plain scheduler, and that one differed in the same second before this work.

## What is left

The closer look logs from its first view to its last, gaps included, and has to draw every resolver's settings to find its sample. Together those are most of what `halvard`'s census still costs.

A third look is taken in about half of the random workloads, for 3 to 18 processor seconds. It cannot know that a later phase will be played anyway.

A lane that is short only of the most load gets a closer look only if another called for one.

The margin takes a flood to weigh no more than a fetch, although one can send four queries a second. That was found by reading, and no input is known to slip through.
