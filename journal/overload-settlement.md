# Settling the overloaded seconds

This mechanism has been replaced: see [overload](overload.md).

## Problem

Where a site is overloaded, who is dropped in one second decides who comes back in a later one. Those seconds must be
taken in order. They come in two shapes: a storm is huge and lasts a minute; a starved site is small and lasts for months.

All times are single runs in one process on a busy 32-core machine, unless they say otherwise.

## Where to settle

| Case | Gathered in one place (07c0383) | In step on all workers (258a050) |
|---|---|---|
| The example's storm: 500,000 restarts in 5 s | 4.0 s; 5.5 s on a worker with 4 threads | 0.8 s, in 139 rounds |
| `examples/storm`: four waves and an echo | 5.8 s | 0.9 s, in 153 rounds |
| 20,000 resolvers on a site of 2 queries and 1 connection a second | 17 s | Not run: it has 1.1 million overloaded seconds, and 4,000 rounds took 3.3 s |

So both are kept, by site. One whose wrong seconds are many, scattered and small is gathered, and the others are settled in step.
A step is still a pure function of its task: a worker that lacks the waiting resolvers brings them to that second again.

Rerunning everyone until the cut-offs stop changing was not built: one pass costs more than all of a storm's rounds.

## Storms

`echoing-storm` took 22 to 27 s on a cluster, and the example's storm took 3.3 s of 8 at 20 million resolvers on 200 machines.
Each round decided one moment, scanned every waiting resolver, and sent the leader nearly every draw.
The core-seconds leave out the rounds of over 60 ms, which are the first one to four.

| Design | The example | `echoing-storm` |
|---|---|---|
| One moment a round (a29053f) | 60 rounds | 2,576 rounds, 84 core-seconds |
| The same, passing by shards with nobody due, and noting each resolver's draw (63399ab) | Not run | 2,576 rounds, 73 core-seconds |
| Windows of 64 s, with bands and trees (d196f3c) | 4 rounds, 6 MB | 295 rounds, 51 core-seconds |

The scan was not the cost: the resolvers that were due missed the processor's cache, twice for each attempt. And no cheaper round
helps on 200 machines, where an empty one takes 25 to 40 ms.

Windows were chosen. The leader names a band of draws for each cut-off, workers count the attempts outside it, and a resolver with
a draw inside sends the tree of all that it may try next. A sample's trees place the bands. At 20 million on 200 machines the storm
took 7 or 8 rounds and 0.55 s. `echoing-storm` took 8.5 to 9.6 s on a cluster that shared its machine (f763c57).

A waiting resolver took a kilobyte. Keeping it as saved bytes (df854dd) took the example's peak from 1,510 to 1,157 MB, but doubled
the steps of `echoing-storm`, from 52 to 108 core-seconds. So one that is woken often is now kept whole (7e0c1c6).

## Starved sites

The time is that of the gatherings alone. Each gathering that leaves wrong seconds also costs another test.

| Design | `starved-alone` | `starved-spill` |
|---|---|---|
| Resume every resolver at every attempt, in segments of time side by side (a29053f, 8 threads) | 7.1 s, in three gatherings | 4.3 s, in two |
| Book attempts ahead in a diary, and wake a resolver only where too many meet (one thread; not committed) | 1.3 s, in one | 4.0 s, in one |
| The same, with the booking on 4 threads (1d2485e) | 1.2 s | 1.9 s |

The diary was chosen, and the segments went. They were right only if overload leaves no lasting mark, and it does: a fetch that fails
moves a timer, which changes who meets whom for weeks. `starved-spill` gains less because its site is under pressure, where no fetch can be skipped.

That left the passes around the gathering. The very first is now divided at the small lanes (14353f3), so that a change of their
pressure repeats only the resolvers that ask them: `starved-spill` went from 95 to 42 core-seconds, and `starved-alone` from 44 to 26.
On a cluster that shared its machine, they took 6.1 to 7.5 s and 3.4 to 4.5 s (f763c57).

## Failures and wrong guesses

- Stepping twice ran into its limit of 4,000 rounds by chasing resolvers that could not overload anything: first those
  without TCP, counted against TCP's capacity; then those shed by background load.
- Watching UDP during a TCP storm doubled the rounds and found nothing. Decoding a step's result with gob cost a
  coordinator 10 ms a round for 100 workers, and a plain encoding 0.3 ms (082141c).
- An echoing storm's later waves lay outside the hour that was watched, and each took a settlement of its own. The time between
  echoes is now watched too, and a forecast comes before every jump.
- The random cases never reached a band, since their samples held everybody. And a wrong settlement gives no wrong record, only
  another settlement. `TestOneSettlementFindsTheCutoffs` therefore has larger storms, and counts the settlements.
- With a storm and a starved site together, gathering first took two or three gatherings. Storms now come first (f763c57), and one is enough.
- The diary is at its worst in a collapse, where most retries are dropped too. With 500,000 resolvers and 127 connections a second,
  each drop booked days again, and the run was stopped after a minute. Cutting such a stretch short (8075d25) was not enough.
  Booking only the next try (d9e9701) gave a gathering of 30 s, and 90 s in all on 4 threads; a29053f took 95 s on 2.

## What is still slow

- A storm that recurs daily or monthly for the whole plan. Every wave moves every waiting resolver, in three or four rounds.
  With all 2 million restarting every 30 days, a run on 6 threads was stopped after 40 s.
- A starved site that a large part of the population asks. A gathering runs on one worker: 60,000 resolvers on a site of 6 queries
  a second took 20 s on 2 threads (66 s at a29053f).
