# Luck without a list

## The problem

The check of luck spared a large resolver its replays if the root looked steady and the resolver looked quiet. Both looks were lists, and whatever they forgot was a `go`. Testers found seven such inputs in an hour or two. The replays themselves were bounded by a count of resolvers, so a few dear ones took minutes.

## The rule

Only a replay clears a resolver.

1. Everybody with more users than the margin is **screened**, and so are the witnesses of such caches. The screen plays timers of a hundredth and of three to four times their length, at each home site, and for a forwarder with its caches at either extreme. It clears a resolver if the failures, the exposure and the order of its anchors' states are the same in all plays. Loss and drops are no timers, so they forbid it.
2. Whoever it does not clear is **replayed** 768 times or more, as before.
3. The screen's first play counts the seconds in which something was simulated, in each phase. That prices the replays before any is held. Over 20 million, and 100 more for each resolver, the phase is `undecided`. One pass prices every doubling of the margin too, so `margin_needed` is the first that fits.
4. A `go` must also stand with everybody's timers **drifting**. Samples of 8 and then 32 for each margin's worth of users usually clear that. Otherwise everybody is played.

## Options

| Option | Result |
|---|---|
| Replay everybody at stake in full | 10 ms for each resolver, against 0.13 ms for the screen. A healthy record of ten large resolvers would take twenty times as long, and so would each trial of a remedy. |
| The screen only over 256 at stake, as first built | The same cost for small records, and two rules |
| A screen that compares only failures | It cannot see bad luck that takes two things: hurried timers meet a brief withdrawal but are not late, and slow ones are late but miss it. Hence the order of states. |
| Homes left to the draw | That screen wrongly cleared 4 of 10,996, behind a site with an outage. |
| Meter the real replays | Most borrow edges from the shared automaton, so their steps depend on who was played before. A watched or hastened play borrows nothing. |

## Wrong guesses

- I took the hurried play to cost at most a hundred ordinary ones. Where the ordinary one skips and it cannot, it costs 100,000. So a play of the screen ends after 4,096 steps, and the resolver is then not cleared from that phase on.
- A hurried forwarder below a hurried cache never falls into a rhythm, and hit that limit although healthy. Its copy now simply ends with its cache's.
- The 90 seconds of the thin margin were not in the witnesses, as its finder and I thought, but in the inquiries of the further lotteries.

## What to know

The price and the limit of 4,096 are counted in the fast path's steps. A change that lets it skip more can turn a phase at the bound from `undecided` to `go`, and so needs a new model.

Only one drift is tried. A fleet that shifts by an hour and stays in step is not covered.
