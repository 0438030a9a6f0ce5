# Luck without a list

## The problem

The check of luck spared a large resolver its replays if the root looked steady and the resolver looked quiet. Both looks were lists, and whatever they forgot was a `go`. Testers found seven such inputs. The replays themselves were bounded by a count of resolvers, so a few dear ones took minutes.

## The rule

Only a replay clears a resolver.

1. Everybody with more users than the margin is **replayed** 256 times for each retiming, and so are the witnesses of such caches. Of those who have the same behaviours and have fared the same, the largest stands for all.
2. The replays are **priced** before any is held, by the events that they must simulate up to the phase's end: the root's changes, the resolver's dates, restarts, losses and failures, and its share of the overload. Over 20 million, and 100 more for each resolver, the phase is `undecided`. One pass prices every doubling of the margin too, so `margin_needed` is the first that fits.
3. A `go` must also stand with everybody's timers **drifting**. Samples of 8 and then 32 for each margin's worth of users usually clear that. Otherwise everybody is played.

A replay takes about 12 µs, and a resolver's 768 take 10 ms. A process remembers them, since seeds, amendments and a remedy's trials mostly repeat them.

## The screen, built and deleted

The commit "Tidy the check of luck for the linter" has a screen in front of the replays. It played timers of a hundredth and of three to four times their length, at each home site, and for a forwarder with its caches at either extreme. It cleared a resolver if failures, exposure and the order of its anchors' states were the same in all those plays. That took 0.13 ms, and passed every known case.

It was to stay only if ordinary replays harmed none of 100,000 that it cleared. They harmed 6 of the first 11,500:

| Missed | Share of ordinary hours |
|---|--:|
| A helper's timer, which must be slow while the fetch is hurried (two inputs) | 12% and 25% |
| A failure in a chain of three, at neither extreme | 2% |
| A gap in a failure, which the records had and no extreme did | 18% |
| A phase that ends seconds after a fault begins (two inputs) | Under 1% |

Each had an easy mend, and that is how the lists grew. So the screen went.

## Other options

| Option | Result |
|---|---|
| Replays without the memory | The tests of `observe` took 268 processor seconds in place of 101, and those of the service 59 in place of 35. |
| Meter the real replays | Most borrow edges from the shared automaton, so their steps depend on who was played before. |
| Meter one watched play of each, which borrows nothing | Landed, and [undone](bugs/the-bound-on-replays-saw-the-future.md). Its steps depend on later phases. |
| One round of replays with all caches retimed, before those of each cache | Not built. It would make a healthy mesh cost its size, and not the square of that. |

## The test of seeds

`TestNoPhaseIsAGoOnOneSeedAndANoGoOnAnother` draws plans with little time to spare, and tries 16 seeds of each. On 42831560 a few in a thousand fail.

The first 5,000 inputs had no failure. I then added loss, wrong clocks, outages of a site and exceptions, and the next 4,124 had six:

- Two large resolvers had bad luck in 3 and 4 of 1,000 seeds, which a `go` allows. The test does not excuse them, so a large run of it fails there.
- Three fleets of 300 with 30% loss were at their limit by the luck of their packets, which is no timer. The generator still draws them.
- A fleet of 300 was at its limit by the hours of its helpers. Of the fleets, only that one was by timers alone. A `go` now needs [room for the spread](bugs/a-fleets-draws-decided-near-a-limit.md) of such counts, whatever is drawn.

Later runs, by `-luck-from` and `-luck-cases`:

| Code | Inputs | Failures | Of those, without loss | Fleets | Large resolvers |
|---|---|--:|--:|--:|--:|
| 42831560 | 1,000 from 810000 | 5 | 1 | 3 | 2 |
| Before the spread | 5,000 from 810000 | 12 | 0 | 9 | 3 |
| The spread, without caches and its second cap | 4,953 from 920000 | 4 | 0 | 1 | 3 |
| The spread | 5,000 from 1030000 | 4 | 0 | 0 | 4 |
| [The luck of a few together](bugs/a-few-were-lucky-together.md) | 5,000 from 2140000 | 2 | 0 | 1 | 1 |

All other failures had a loss of 30%. I tried eight of those large resolvers on 1,000 seeds each. None of their phases that is ever a `go` was a `no-go` on over 7.

## Other checks on fresh seeds

The first four ran before the spread was added.

| Check | Result |
|---|---|
| The 18 cases of a false `go` | All right, and so with the spread |
| The real program with a changed future (`prefix.py`) | 91 inputs, 618 comparisons, no difference |
| Following the trails of earlier plays (`trails.py`) | 38 inputs, 237 comparisons, no difference |
| Paused plays (`interims.py`) | 220 inputs, of which 65 were skipped or given up. No difference, but only 29 were sealed in parts. |
| The 60 earlier cases of plays, operators, decisions and crews | 59 right. `explain-plays-the-unsealed-rest` could not be set up on a crowded machine, with the spread or without. |
| A BIND seen without the new key under a TTL that falls, and one seen with it alone at a slow site | On 24 seeds, 42831560 gives `go` beside `no-go`, and the present code no `go` |
| A PowerDNS behind an Unbound, with signatures that outlast their cycle by an hour | No false `go` in 120 variants, but none on 42831560 either. So this may not be the input that was reported. |
| A phase with and without a future | 256 inputs, no difference |
| The work of replays with and without one | 3 of 250 differed, one of them [under the same key](bugs/the-bound-on-replays-saw-the-future.md). After the fix 1 of 3,000 does, whose key differs too. |
| That work under overload, with 1 and 5 threads and other futures, in a build that reports it | No difference, but only about 20 inputs finished |

After [the luck of a few together](bugs/a-few-were-lucky-together.md), on a crowded machine:

| Check | Result |
|---|---|
| The 18 cases of a false `go` | All right |
| 135 earlier cases, with those of plays and operators | 134 right. `explain-plays-the-unsealed-rest` could not be set up, with the change or without. |
| The two BINDs above, in `TestASoundRootSparesNobodyTheReplays` | No `go` beside a `no-go` |
| The PowerDNS, as 300 below 100 Unbounds in 50 variants of TTL, cycle, clock and restart | Equal to 42831560. They fail only if their clock is 10 minutes fast under a TTL of an hour, which is past the signatures' margin. The reported failure was not found. |
| `prefix.py` from 8810000 | 42 inputs, 278 comparisons, no difference |
| `trails.py` from 8820000 | 18 inputs, 90 comparisons, no difference |
| `interims.py` from 8830000 | 30 inputs, of which 12 were skipped or given up. No difference. |
| `record`, `root-2018` and `rsa-to-ecdsa` | Each stays a `go`. |
| `halvard` at 2%, three programs side by side | A `go` in 138 processor seconds, against 140 before and 147 in 42831560. On another seed 105, against 104 before. |

## Wrong guesses

- I took a hurried play to cost at most a hundred ordinary ones. Where the ordinary one skips and it cannot, it costs thousands.
- The first estimate charged each replay all events of the overload, and each witness its caches' whole play. That was up to 37 times too much, and made two healthy tests `undecided`.
- The 90 seconds of the thin margin were not in the witnesses, as its finder and I thought, but in the inquiries of the further lotteries.

## What it costs

- `halvard` at 2% stays a `go`, in 243 processor seconds against 270, in one run each on a busy machine, before the price became an estimate.
- A margin that leaves over about a thousand *different* resolvers at stake is `undecided`. So is a healthy mesh of a hundred caches in 25 tiers.
- The price is an estimate. Against the steps of a real play, eight in ten of 2,580 resolvers in plans with little time to spare were within a factor of two. In the nastiest random inputs one in a hundred took over 27 times its price, and the worst 550 times: those that fail for long with a wrong clock. Such a resolver can still make a check slow.
- Only one drift is tried. A fleet that shifts by an hour and stays in step is not covered.
