# Rules apart from skipping

## Problem

At 33345c2 the 3,989 lines of `model` mixed a resolver's rules with eight ways of skipping time. Each new rule had to be
taught to several of them, and the plain scheduler shared some. Model 2 needed many new rules.

## Options

| Option | Cost |
|---|---|
| Keep the eight, and move them to their own package | No time lost, but each would still have to know each rule. Not built. |
| Skip nothing | About 250 core-seconds a pass for 2 million healthy resolvers. This is `reference`. |
| **One idea:** an event that leaves the state as it was will do so again, until something that it consulted changes | Built in 8124f48. See below. |
| The same, with proofs shared between resolvers | It would spare the second event after each change: about 15%, counted from traces. Not built. |
| Compile each class of resolver into a timed automaton | Guessed at 0.3 to 0.55 of the old processor time. Every rule would be written twice. Later [learned from the rules](automaton.md) instead. |

## Choice

The third. `resolver` has 2,775 lines of rules, and `fastforward` 719 of skipping. The split and model 2 were one commit,
so no commit has the new layout with model 1's digests. The comparison with `reference` stands in for that check.

## Its cost in time

It is slower on quiet rehearsals. These are three alternating runs on 32 idle cores, at 0f86eb8.

| Input | 33345c2 | Model 2 |
|---|---|---|
| `halvard`, without a cluster | 2.1 to 2.2 s, 40 to 42 core-seconds | 2.7 to 2.9 s, 50 to 56 |
| `daily-restarts` | 4.2 to 4.4 s | 6.6 to 7.0 s |
| `giant-caches` | 1.8 to 2.9 s | 4.9 to 6.5 s |

[Another page](past-figures.md#release-d138f83) has later figures. There are three reasons.

- A healthy resolver needs about 20 events in two years: two for each change of keys, and up to two for the restarts between changes.
  An event costs 230 ns with its proof, and no function has more than 5% of that.
- Those that ask the root are played twice, once for the census. That is 30% of `halvard`.
- A forwarder now notices each outage of its cache, which model 1 wrongly passed over.

The target of 0.4 of the old time is below what these 20 events cost. It needs [the automaton](automaton.md), or one pass in place of two.

## What made it quicker

| Change | Commit | Effect |
|---|---|---|
| Skip to the next halt as to a restart | f826914 | An outage voids the timers, so their phase need not be followed. |
| A forwarder's fetches in one cycle of its cache repeat as one | 9d6877f | Not timed alone. |
| One draw decides a fetch in lasting overload, and draws are scanned without playing | 57c63f3 | Only a fetch that loses costs an event. |
| The census leaves out restarts that only move timers | bce8d86 | Not timed alone. |
| A probe that only starts a hold-down again is a proof | 07559af | A stranded BIND: 1,341 events to 359. The census of `early-switch`: 6.8 core-seconds to 1.1. |
| A proof follows a cache's uneven renewals | eedea6d | An edge of `giant-caches`: 211 events to 75, and 37 µs to 21. |

What is left in the slow cases is real: a resolver behind a starved site fails and recovers hundreds of times, at three to five events each.

## Which declarations the tests hold

The rules say by hand what they have read, in 38 calls of `unrepeatable` and `particular`. Just before a074bbd2, each was switched off in turn, and the tests of `resolver` and `fastforward` were run at their default sizes. They failed for 15, and **passed for 23**. The tests of `engine` and `test/overload` were not run.

Later each call was switched off in turn in 4,000 random cases, and in 1,000 of the audit of stand-ins. Only one of the 23 was missed, in one case. So we worked out for each what else keeps its event from becoming a proof or an edge, and aimed a case at any hole in that.

| Outcome | Call in | Why |
|---|---|---|
| **Needed.** A case of `TestSkippingHeedsWhatTheRulesDeclare` fails without it. | `lifetime`, `losesEveryTry` | They set a date, but one in second 0 passes for none. |
| | `hold`, `replanUpkeep`, `storable`, `adoptEvidence`, `yetToBeSeenProbing`, `observe` | See the cases' names. |
| **Needed as a pair.** One case fails without both. | `mayGet`, `weighEachUpstream` | Either does for it. |
| **Removed** | `weighSighting`, `fallsBack`, `weighOffers`, `reviewBy`, `awaitClock` | They set a `when` or `clockSetAt` to a new second. That changes the State, so it is no proof, and a stand-in that does so gives no edge. |
| | `mayRestartHoldDowns` | A resolver that tracks keys has no shape while its clock is unset. |
| | `observe`, with a clock that is behind | Likewise. And it is a proof only once `KeepLater` does nothing, which then stays so. |
| | `Step`, for strays | A Life event is no proof, and a stand-in has no strays. |
| **Needless by argument, but kept,** since that rests on a distant rule | `fits` | `addDenials` or the fetch's own try declares the same read. |
| | `pace` | Where a stand-in's pace is not the resolver's, it draws, which is unrepeatable. |
| | `restartedOnItsState` | Every lull also has the members that a restart leads to. |
| **Open, and kept** | `takeFreshState`, `passOn` | No case was found, and no full argument. |

## Wrong guesses

- The first run took four minutes. A forwarder with a bogus set inherited its cache's TTL, so no two retries were alike.
- Lasting overload first had a rule of its own for spilling to other sites (f826914). Risks by route replaced it.
- Forwarders' restarts looked like their main cost. Traces showed outages, their own and their caches'.
- Letting a cache's TTL hide the signatures' date (d5aee3d) halved the worst resolver of `expired-copies`, but saved 4% of the mean. It was dropped, [wrongly](signature-ends.md).
- 600 random cases are too few. Two wrong skips passed them (814e8f3, 924cdbe), and the first let BIND validate through an outage.
  A third, a slow probe that began during a slow fetch, showed once in a million (088d8e1).
  Run `go test ./internal/sim/fastforward -cases 20000` after any change to a rule.
