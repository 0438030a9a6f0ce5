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

Making all three independent of the cut would have meant counting every life. In place of that, a census follows the automaton from the first member on, and stops at each phase's end. What is left is an automaton that has run out of room. Two sheets for one range are therefore not compared, since a difference would raise an alarm.

## Figures in a played phase

The leader knows only the watched seconds, and which those are depends on the sharding. Only seconds with drops are sure to be among them. So a small population gets a second census against the final shares, which equals the plain scheduler's load. A large one gets the drops laid over its first census.

## What is left

One grain for all sites has a price at a small site that is near its capacity. In `nightly`, the first sample puts 303 to 379 TCP queries a second on a site that has 300, and the closer look does not clear it. The play then drops nothing, but takes the wait from 1.6 s to 7. Four times the patience in the closer look did not help. A census of everybody, for only the doubtful phases, has not been tried.

The margin takes a flood to weigh no more than a fetch, although one can send four queries a second. That was found by reading, and no input is known to slip through.
