# Splitting `sim/resolver`

**The problem.** One package of 14,000 lines held the rules, the index of the root, the accounts and the shortcuts. `World` had methods in 25 of its files. The plan was to move `World` to `sim/root` and the accounts to `sim/account`, by moving code only.

Each cut was tried on the type checker's graph of uses first, as [for the population](splitting-population.md).

| Cut | Lines | To export | Needed back | Outcome |
|---|--:|--:|--:|---|
| `World` with all its methods | 1,570 | 127 | 38 | Not made |
| `World` without the 11 methods that walk a resolver's caches or read its clock | 1,320 | 124 | 0 | `sim/root`, in 5463ff3a. Those became functions of `resolver`. |
| The accounts | 960 | 13 | 104 | Not made |

**The root.** 124 names are many, and the guess had been a few dozen. But they are answers and tables that nothing changes after `NewWorld`, and no state. The cut buys one thing: the compiler now shows that the index reads no resolver. It costs that `fastforward.Root`, which embeds a `World`, shows those names too.

**The accounts.** An `Account` is not told values. It asks the resolver as it credits time: for its clock's lapses, the causes that a failure hides, its evidence and its sure anchors. About 30 of the names needed back are the resolver's private fields and methods. Passing values would mean working out at each event what is now asked only where a record needs it, which is no move, and would cost time. The finished records (`Judge` and `Splice`) could leave, but their callers hold slices of whole accounts, so each call would need a second slice or a type parameter. So the files only have the prefix `account_`, as those of the shortcuts and the runners have theirs.

`untimed.go` became `root/hazard.go`, `untimed_fetchers.go`, `untimed_leeway.go`, and the account's doubts.

**Speed.** `halvard` without a cluster, on four threads of a busy machine, took these core-seconds in turn, with the same digests. The second build has a fresh profile for guided optimisation, and the renames below. The noise is larger than any difference.

| Build | Four runs |
|---|---|
| 21e56846 | 111, 103, 110, 114 |
| After | 90, 110, 100, 111 |

## Words

| Was | Is | Since the word also meant |
|---|---|---|
| `judge.reading`, `coordinator.reading` | `worstSpan`, `phaseBlocks` | A gauge's reading |
| `fastforward.Checkpoint` | `Saved`, as in `play` | A plan's step that changes nothing, and the journal's saved state. Both are in stored data, and stay. |
| `resolver.lull` | `masking` | A set of shapes that fare alike |
| `gamble`, `gambler`, `bet`, `wager` | `luckCheck`, `replayer`, `claim`, `checkLuck` | |

The theatre's words stay, since the manual, the logs and the protocol have them. `internal/sim/README.md` gives the usual term for each.

## Looking for lines to delete

| Search | Found |
|---|---|
| `deadcode`, with the tests as roots | Nothing. Without them, 12 functions outside the tests' own packages, all used by tests or public. |
| Names in `internal` that no code uses | All are called by templates, interfaces or tests. |
| Runs of equal lines, 690 pairs | Of the first 120, two in tests. The others are imports, tables and lists of fields. |
| Functions with similar tokens, 14 pairs | One: opening a run's records by its name |
| Code for older programs | All that a search for it found serves 2c2f673d, or stored data. |

So the source did not shrink. It has grown by features since 2c2f673d, most in `study`, `cluster`, `population` and `journal`.

`Troupe.GetAhead` stays exported for one test. That is in another package, and chooses how far a troupe runs ahead, which is otherwise chance.
