# Splitting `population` and the run's record

**The problem.** `internal/population` had 10,192 lines in one package, which read files, drew resolvers and revised inventories. The ledger's `runRecord` had loose fields that any of its files might write. Both were to be split by moving code only.

## The population

Each cut was tried on the type checker's graph of uses first. The table counts the private names that would have to be exported, and those that the new package would need from the old one.

| Cut | To export | Needed back | Outcome |
|---|--:|--:|---|
| Inventories' text to rows | 27 | 0 | `inventory`, 1,170 lines, in c2d154e3 and 2b381b6d. Most of the names are a row's fields. |
| A drawn resolver: behaviours, restarts, observations, changes | 31 | 0 | `life`, 945 lines, in 826b5935 |
| Revising, comparing and carrying over | 6 | 197 | Not made. It works on the roster's chunks, tables and recipes, and most of those names are private. Its files begin with `revise` or `compare`. |
| All reading and writing of files | about 40 | about 20 | Not made. The reader builds a `Population` and checks it with a roster, and revising uses the reader. |
| The manifest | 13 | 11 | Not made. It would take the encoding of promises and assumptions along. |
| The bound terms (`program`) | 30 | 0 | Not made. The binder writes every field, so nothing would stay private. |

The first cut needed one change beyond moving: rows are gathered in an `inventory.Collection`, and no longer in the reader. Courses stay with `drawing`, since they are read from a recipe.

`population` keeps the names of `life`'s types as aliases. The simulator uses them in 80 files, many of which have a variable called `life`.

**Speed.** Timings could not resolve a difference: on a busy machine, and on a quiet one, runs of one binary differed by 30% or more.

| Three runs each, in turn | Before | After |
|---|---|---|
| Drawing from groups, ns a resolver | 870, 851, 1,271 | 862, 751, 1,093 |
| Drawing from an inventory, ns a resolver | 1,893, 1,525, 2,219 | 1,794, 3,167, 2,169 |
| Reading an inventory, s | 4.6, 3.7, 6.2 | 3.6, 6.3, 5.4 |

So the machine code was compared. Of 181 functions that draw, 177 have the same size in bytes. The others had a loop moved out or a constructor put in.

## The run's record

Each part is declared in the one file that writes it, and `TestEachPartOfARunsRecordHasOneWriter` checks the assignments. The gate's flags stay in `Run`, since they are part of the API.

The first try had one part for turns and one for the retired rules. That changed the order of the stored fields, and `TestReleasedCommandsLeaveWhatTheirReleaseLeft` failed, since it pins the bytes. So the parts follow the stored order, and several have one field.

## Looking for lines to delete

The source was 12,300 lines longer than at 2c2f673d. The guess was that some thousands, outside the simulator and the cluster, were dead or written twice. That was wrong.

| Search | Found |
|---|---|
| `deadcode` | Six functions, all used by tests |
| Fields never read or never set, and methods never called | Two constants. Templates, encoders or map keys use nearly all the others. |
| Runs of equal lines | Imports and tables |
| Functions with similar tokens, 188 pairs | Five small things, 38 lines (1db2ff70) |
| Code for programs before the last release | The veto of corrections, and a switch in the fault test: 21 lines |
| Reading about 30,000 lines: the ledger, `base`, `deploy`, `bench`, `observe` and a part of `cli` | Nothing more of any size |

The splits and the comments cost 298 lines, so this work added 239. What is left to delete is features, or the rules by which old logs replay.

One lead was not followed. Every amendment that is not routine now needs a reason, so the objections `Unassumed`, `PromisedInstalls` and `DroppedInDoubt` may often say the same twice. Nobody has shown that they always do, a mistake would open the gate, and the ledger must keep them for old logs.
