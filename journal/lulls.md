# Coasting through lulls

## Problem

With [the automaton](automaton.md), `halvard` cost about 0.6 of what it did at 76e6ec1, and the target was 0.45. `six-years` had gained
nothing. The profile was flat, so we traced single resolvers instead, and counted their steps by group and kind.

A home router took 46 steps, and a forwarder of `giant-caches` 80. Nearly all of them only kept its timers right: through an outage,
a restart, or a change of keys that made no difference to it. But a start sets all timers anew, and no record showed them before that.

## Options

| Option | Cost and gain |
|---|---|
| Make each step cheaper | No line had more than 2% of the time. A new profile for the compiler gave 5%. |
| A proof for an outage, like that for a restart | It would have saved 14 of a router's 46 steps, and none at a cache's outage. Not built. |
| Make a popular cache part of the class, so that edges span its changes | More nodes, where memory was already the limit, and nothing for the many small caches. Not built. |
| **Follow the set of all shapes that any timers could lead to** | Built in 1bbfc80. |
| **Bound the time for which a resolver can stay at each member of that set** | Built in f13ac8a, on top of the last. |

## Choice

A **lull** is such a set, if the resolver fares alike in all its members. Lulls are learned from the automaton's edges, and form an
automaton of their own, whose steps are the changes at the root or in a cache. A resolver looks ahead through them, has its failures
recorded from them, and lands at its last start before its timers matter. If they never do again, it plays nothing more.
This replaced rounds, which had done the same for resolvers that lose their state, but for no others.

In a hold-down the members differ in what they trust. But each timer runs out and each fetch comes, so the longest path through the members
says when the resolver is surely past them. If it runs for that long without an outage, the lull has **settled**.

Resolvers that are counted do not coast, since their spells need their timers. In the verdicts, four in five of those were counted only in
case they should flood. They now coast, and are played again if they have failed (61b70b8).

| Steps of one resolver in the verdicts | Before | Lulls | Settling too | Lulls passed, at the end |
|---|--:|--:|--:|--:|
| `halvard`, home router | 46 | 5 | 4 | 11 |
| `halvard`, enterprise | 27 | 19 | 15 | 7 |
| `giant-caches`, forwarder | 82 | 19 | Not counted | 25 |

The later columns include the other changes below.

## What made it wide

| Change | Commit | Why |
|---|---|---|
| A clock keeps the ordinary class until it has drifted out of it | 94a6d1f | In `six-years`, a fifth had a class whose edges ended at every signing. |
| A key no longer counts as missed once it is trusted | 94a6d1f | That history had 24 values in one class, and filled the automaton. |
| Edges for a fetch that its own path blocks | 61b70b8 | A resolver without TCP left the automaton after a few large key sets. |
| An install is applied by the rules, and its start is an edge | d16c535 | It was a home router's only event that the rules still played. |
| One lesson for all sites that serve the same set | ea78d20 | Lessons took 1.0 s of `random-119`, and now 0.4 s. Each worker pays that. |
| Resolvers are always lined up for the verdicts, also by path, clock and cache | eb475fe | 15% of the verdicts of `random-113` and `giant-caches`. It neither helps nor harms `halvard`. |

## Results

These are core-seconds of `rehearse` without a cluster, on two threads (three for `six-years`). The two builds ran side by side on a busy
machine, where a single ratio varies by a fifth. The new one is a090038, with a profile for the compiler from `halvard`, `giant-caches` and
`random-113`. Each figure is from one run, unless it is a range.

| Case | 76e6ec1 | With lulls | Times quicker |
|---|--:|--:|--:|
| `halvard`, three runs | 29 to 32 | 12.9 to 14.8 | 2.0, 2.3 and 2.5 |
| `giant-caches` | 54 | 20 | 2.7 |
| `six-years` | 212 | 111 | 1.9 |
| `random-112`, `-127` and `-132` | 30, 51, 43 | 16, 26, 23 | 1.8 to 2.0 |
| `random-117`, `-119`, `-123` and `-130` | 44, 59, 46, 85 | 28, 40, 32, 51 | 1.4 to 1.7 |
| `random-113` | 45 | 37 | 1.2 |
| `halvard` at a tenth | 3.7 | 4.1 | 0.9 |
| `halvard` at a hundredth | 0.7 | 1.2 | 0.5 |

**These eight random cases miss the target of twice.** They were picked because they had gained least. Their census is a sixth to two
fifths of the cost, since it counts up to 65,536 resolvers of each site and none of those coast. A clock that is hours behind meets each
new signature too early, and 1% of such resolvers can be a sixth of the verdicts. Loss is drawn by the rules, two or three times in a life.

**Small populations are still slower than at 76e6ec1.** Their census is not sampled. At 20,000 the check counts everybody too, so nobody
coasts, and the check itself was a third of the cost. We left the samples as they are, since their size decides how far a `go` can be trusted.

## Wrong guesses

- That halving the steps would halve the time. Lulls took away nearly half of `halvard`'s, and an eighth of the verdicts' time or less.
  Those steps had been the cheapest. Drawing, the warm-up and the tallies are a third of what is left.
- That the comparison with single steps had covered rounds. It counted every resolver, so none ever took one. It now plays each
  a second time without a counter, and fails unless lulls are passed and settle.
- That a lull whose members will never start alike could run on harmlessly. It kept containers from trying again, and more than doubled their steps.
- That a settled lull stays settled. Some are stirred up at once, and settling those again and again never ended.
- That a clock's range could always be one-sided. A stand-in whose clock gets set has no offset, so its range must lie about zero.
- That edges for blocked fetches were pure gain. While sites serve sets of different sizes, the rules began each fetch and an edge
  ended it, so no proof was ever made. The rules now end what they begin.
