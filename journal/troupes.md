# Sharing the play between a leader and its workers

## Problem

The first exact play (e7d692e7 to 4180db7a) kept one exact count of every second at every site, and so ran in one process. It held 4.5 GB for `halvard`, and 12 GB before a fifth of `recurring`.

## What travels

| Option | Why not |
|---|---|
| Every series of tries | About 240 MB for `halvard` by estimate, and the leader would add up 600 million tries alone |
| Each worker's count of each second | 115 million cells for each worker |
| A quota for each worker, who tells only of seconds above it | One loud flood exceeds a worker's quota for months |
| **Each thread's most in any second of 1,024, and exact changes only where the sum of those may not fit** | |

An exchange is an ordinary poll of the dispatcher, and casting an ordinary round, so relays, silence and priorities needed no new code. A loss starts the sums afresh: the survivors tell their watched load again, and only the lost range is cast anew.

## What each change gained

These are processor seconds of single runs on a busy machine, so only large differences mean anything.

| Change | Before | After |
|---|---|---|
| The window is as narrow as a round's fixed cost allows, in place of as wide as the flips allow | `starved-spill` at a tenth: 211 for 57% of its play | 99 for all of it |
| Storms are guessed to come round again, with that narrower window | `recurring` at a tenth: 1.4 million flips in 3 days | 0.4 million in 90 days |
| The cycle may be any length, and a full site can have storms | 500,000 resolvers in step at a full site: 9.6 million flips in 9 hours | 2.2 million, but no less time, since the logs grew |
| A drop that only delays a fetch is handled without the automaton | `halvard`'s verdicts: 48 | 40 |
| Sparse tries are counted in folded pages | 33 for 43% of `halvard` | 21 for all of it |
| Tickets wait in chapters of 16 pages, and not in their slots | `halvard`: 14 | 10.5 |
| An actor that flips often runs only a few TTLs ahead, and another site is drawn by a search | 100 resolvers at a starved site, one of 64: 83 | 25, both projected from 12 s |

## Wrong guesses

- **That a replay is in vain only if the same actor flips no later again.** A later flip wastes all that was logged after it. Windows grew to 48 days, and each flip replayed months.
- **That the play could begin with a phase.** The sample's margin alone made `halvard` play 434 quiet days. It now begins at a second, after [a closer look](census.md).
- **That a storm should be guessed apart from the overload that lasts beneath it.** `echoing-storm` at a tenth had 1.03 million flips with that, and 0.96 without: its hourly echoes flip the fleet either way. The commit "Look up even pages directly" has it, and the next takes it out.
- **That huge pages would halve the cost.** They gained 8% on two inputs, and were left out.

## What came next

[Runners](runners.md) replaced the logs of single actors, the chapters of tickets and the slips. [Beats](beats.md) then changed what is told.
