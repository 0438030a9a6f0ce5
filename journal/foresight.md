# Keeping a phase from its future

**The problem.** A phase's key covers the plan up to that phase's end, but a resolver is simulated once for all phases, against one `World`. Three times now, a rule has read a value of the whole plan: [the key's omissions](bugs/phase-key-omits-what-decides-it.md), a later TTL and a drifting clock, and [a later freeze](bugs/later-freeze-changed-earlier-phases.md). Most began as a filter that spared work, and were not quite exact. Nothing could show that: the plain scheduler shares the rules, and so had the same filters.

**Options.**

| Option | Why not |
|---|---|
| Compute each phase from a plan that is cut at its end | It multiplies the work by about half the number of phases, and a play would have to begin again for each. Not built. |
| A World for each phase, entered by a Life event as a layout is | Races, hold-downs' leeways, helpers and ZSK rolls set timers at a fetch by what comes next. Each would have to be worked out again at every step. Not built. |
| Put the values into the key | Two results under one key would cease, but a later freeze would still change an earlier phase, and supersede its seal. |

**Chosen.** The World has no value of the whole plan any more, apart from one struct that the plain scheduler does without.

- `EverFrozen`, `LongestFreeze`, `FirstFreeze`, `MayDiffer`, `LongestTTL`, `Margins`, `LargestDenial` and `ZoneAlgorithms` are gone. What a rule needs of them it asks for a given second.
- `root.Foresight` holds the bounds that only spare work: the plan's length, from which a clock's `wander` follows, the least margin and the least delay. The plain scheduler's World has the bounds that hold for every plan. So a filter that is not exact makes the schedulers disagree, in any of the tests that compare them.
- A test goes through the World's fields by reflection. Any that is no list must be the same for two plans with different futures, so the next such value fails at once.

**What this does not give.** The lists, such as the sets and the hazards, still run to the plan's end, and a rule can index past its second. That is guarded only by tests. `TestAPhaseIsTheSameWithoutAFutureAndWithAny` strips all of a plan's future, and compares that with a future in which half of all that can happen does. Its inputs have clocks near the signatures' margins and sites that are close together, which the older generators seldom drew together. Before the change, 6 of 250 such inputs had two results under one key. After it, none of 500 had.

Nor does it reach the engine. Within the hour, the new bound on the work of replays had read the future in three ways, and one made an early seal differ from a late one. A tester found them. The random inputs here seldom have a margin so thin that the bound matters.

## The readers of the lists

I read each use of the World's lists in `root` and `resolver`, and those of the engine's twin, denials and check of luck. The shortcuts and `fastforward` were only skimmed, since the plain scheduler checks them. Most readers take the element of a second, or ask only whether a span has ended. These look further:

| Reader | Result |
|---|---|
| `threats`, for a retimed fetcher, and `mayRestartHoldDowns` | [Two results under one key](bugs/a-hazard-was-read-to-its-end.md). Fixed. |
| `unplayed.follow` takes the sites of every layout | A plan cannot give a share to a site that was in service without one, so no input shows it. |
| Races, leeways, setbacks, rifts, relics and expiries | They are worked out early, but each doubt begins no sooner than its cause. |
| `Quarrels`, `meetsTCPGap`, `Cosigning` and the least `max_reply` of all layouts | They only spare work. |
| `FirstKeyChange`, `heldSince` and `thawed` | Any later value gives the same. |
| The twin drops an outage that covers a later phase | It then differs only while the resolver is offline, and has no failure to explain. |

Of 250 fresh inputs of the two tests of the future, one then had two results under one key, as it had before. It is not the World's. [The readings of later looks filled the cap on behaviours](bugs/later-readings-filled-the-cap.md).
