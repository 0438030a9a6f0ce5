# An automaton that is learned from the rules

## Problem

With [proofs alone](skipping.md), each resolver found out for itself what all others like it had found already. More than half
of the events in `halvard` only made a proof, and behind a starved site the same three events came hundreds of times.
The target was half the cost of a resolver. An automaton written by hand had been set aside, since it would repeat every rule.

## Options

| Option | Cost and gain |
|---|---|
| Share only the proofs | By the counts of events, about 1.5 times on quiet cases, and nothing in overload, where each event changes the state. Not built. |
| Learn edges from real resolvers | A timer that is set to the value it had looks untouched. An undeclared read would make results depend on who came first. Not built. |
| **Learn edges from a stand-in** that has nothing of its own | Built in 8cc1971. An undeclared read gives the same wrong answer every time, so a test can find it. |
| Make the automaton the only way of skipping | A resolver with a clock of its own would be a class by itself, and a lesson costs several events. Proofs stay, and one `skip` serves both. |

## Choice

A **class** is the settings that a shared event may read. A **shape** is a state without its times. A **cue** is an event, with
what the resolver's timers, schedules and luck add to it. A stand-in made of these three plays the event through the real rules,
with impossible values in its timers and dates, so whatever the rules set shows. Jitter, an inherited TTL and the wait in an
overload are kept as calls to the rules' own functions.

A rule has two new duties: to call `particular` if it reads what a class lacks, and to list any time that it keeps in `dates`.
`TestAStandInDoesWhatTheRulesDo` compares the whole resolver after an event with what a stand-in makes of it. I took out three
declarations and added one undeclared read, one at a time, and it failed for each. It passed a date that I took off the list,
so a second test goes through the fields of `State`, and a third through those of a behaviour.

## What made it wide

| Change | Commit | Why |
|---|---|---|
| Ordinary clocks get narrow classes | 2e93929 | See the wrong guesses. |
| One edge for all home sites | c3db856 | A class for each site multiplied the lessons and the memory by the number of sites. |
| Of the rounds of a resolver that loses its state, only the last restart counts | 3b27ab8 | A container of `halvard`: 85 steps to 30. Lulls have since replaced this. |
| A forwarder's edge is chosen by its caches' service and keys, and not by the time | 8cc1971, 12096e4 | One edge serves the clients of all caches. |
| A resolver plays its own tries in a burst, and an edge does the rest | f5779ab | `recurring` had gained nothing, and `random-1` had lost in its fleets. |
| Draws that are known to spare a series are not drawn again | f5779ab | `random-2`: 634 core-seconds to 151. It needs no automaton, and the profile of one showed it. |

## Results

Each figure is the time in `Player.Play` and in drawing, on one thread, for the verdicts of a part of the population under the
whole one's cut-offs. The same program played each 1,024 resolvers with the automaton and without. The machine was busy, so only
the ratios mean much. Learning is paid in full by the part, so they are too low for the whole. Counts are millions, scaled to the whole.

| Case | Part | Events without | Left to the rules | Edges taken | Times quicker |
|---|---|---|---|---|---|
| `halvard` | 1/10 | 68 | 6 | 31 | 1.65 |
| An inventory whose rows all differ | 1/10 | 39 | 2 | 17 | 1.44 |
| `daily-restarts` | 1/50 | 554 | 15 | 59 | 5.9 |
| `giant-caches` | 1/50 | 200 | 14 | 89 | 1.61 |
| `recurring` | 1/50 | 355 | 11 | 322 | 1.37 |
| `early-switch` | 1/50 | 1,103 | 27 | 981 | 1.59 |
| `nightly-storm` | 1/50 | 133 | 20 | 67 | 1.54 |
| `random-1` to `random-20` but for `random-9`: the median | 1/50, two at 1/10 | | 9% | | 1.34, from 1.01 to 1.68 |

The census gains less, mostly 1.0 to 1.3 times. Each of its resolvers is counted, and counting is not shared.
The automaton took 0.5 to 4 MB. Its lessons cost 10 to 40 ms on the first 4,000 resolvers, and it had paid for them by about 20,000.

Whole rehearsals ran side by side, on two threads each. These are core-seconds.

| Case | 76e6ec1 | Without the automaton | With it, and a new profile for the compiler |
|---|---|---|---|
| `halvard`, three runs | 36 to 39 | 32 to 39 | 21 to 23 |
| `random-19` | 36 | 38 | 26 |
| `giant-caches` | 55 | 82 | 38 |
| `many-steps`, scaled to a tenth | 38 | 83 | 70 |

**This design missed the target,** and [lulls](lulls.md) were built on it. Nine events in ten no longer reach the rules, but an edge costs half of what an event did. The profile is flat:
finding and following edges, moving timers, the warm-up, drawing and counting each take a tenth or two. In overload, what is left is
each resolver's own draws.

## Wrong guesses

- The first classes let clocks differ by two hours. Signatures are backdated by one, so each new signature might have been too
  early for some member, and every edge ended there. BIND took four times as many steps as it had without the automaton.
- Copying a whole state at each edge seemed cheap. It was a ninth of the time in an overload. Now only the parts that differ are copied.
- Looking for an edge seemed free where none would be found. It made `expired-copies` 1.7 times slower. Such clocks now have no class,
  and any resolver stops looking after enough misses.
- Thousands of random cases passed, and I took that for a test of overload. A count showed that in 150 of them no edge of a defeat
  was ever taken. A third of the cases are now flooded.
- A postponed hold-down seemed always to end later. One that a long TTL had lengthened ends sooner. One case in about 160,000 showed it.
- The same `State` seemed to mean the same shape. A resolver that loses its state counts its times from its last start, so a restart
  can leave the one and change the other. That gave a false `validates`, in one case of 250,000.
- Those two were so rare because a wrong state seldom shows in a record. So I made a build that checks each node and proof against
  the rules as it goes. It found a third at once, in 115 of 8,000 cases: a cache that missed a short run of other keys kept its view.
