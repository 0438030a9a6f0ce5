# Making observations cheap to replay

**Problem.** A real rollover gives each resolver about fourteen looks at its files, and may give it a signal on each of 700 days. Whatever simulated a resolver got dearer with them. After 700 days of both, a row took 22 µs to load and 28 to simulate, against about 2 and 6 without looks. [past-figures](past-figures.md#a-long-record) has the result.

Those here are processor seconds for the rows of `bench/fleet`, from a small driver that calls the engine in one process on four cores. The machine's other cores had a load of 20 to 55, which moves a single figure by a quarter. Each is one run, and the digests before and after were equal.

## The simulation

A resolver had no shape until its last observation, since the rules read the awaited one from its behaviour. So the rules played the whole past.

| Option | Result |
|---|---|
| Leave a row's records alone if a look only confirms its forecast | Not built. A look seeds the anchors anew, and may draw the next probe, so even one that confirms can change a later second of failure. Telling that it does not takes the simulation. |
| Copy into the State all that the rules work out from the looks | Not built. Six rules would have had a second form. |
| **Put a `Sight` into the State, and give a stand-in made-up looks that have it** | Chosen. The rules are as they were. The look's date moved out of the State, like a schedule's, or every shape would have been dated. |

A look is then a turn between lulls, like an install. Its edge is kept only with the lull, since a node would need one for each Sight that may follow. A stand-in cannot draw the next probe, so it tells the latest time, which is all that a lull needs.

| Verdicts of 200,000 rows, with their loading | Before | After |
|---|--:|--:|
| As registered, half of them with one look | 1.9 | 1.3 |
| After 60 updates of 2% | 3.4 | 2.7 |
| After those and two days of signals | 5.8 | 3.2 |
| After 700 updates | 9.7 | 4.4 |

At 2 million rows the automaton then ran out of its 64 MiB, which no smaller run showed. It needs 100, and with room for that the verdicts took 25 in place of 32 to 37. Leaving the traits that only the look reads out of the State might have saved a third, which was not enough.

The rules still play a look that shows a pending key, since the hold-down's date is the resolver's own, and so is whether it has seen the key twice. A quarter of these rows have one, and they take half of all steps.

The look's timer was missed by the runner of contested fetches, which was written at the same time, and fresh cases against the plain scheduler showed that. The new generator of watched resolvers also found a panic in the rules: `seen_before` with an undated state after a look at the plan's first second.

## Loading a row

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Leave out the dates inside a span before they become events, and look up the usual sets of keys | Loading 200,000 rows after 700 days of signals and updates | 4.5 | 1.9 |
| Keep dense layers to about two | Their number in that stack, and the MB stored for 40,000 rows | 7, 119 | 2, 125 |
| Keep a sheet packed, with bookmarks, and derive only a shard's own rows | The census of 200,000 rows after 700 updates and two days of signals | 2.6 | 2.0 |
| Share the terms of equal lists of keys, and reuse a draw's memory | Drawing those rows | 0.39 | 0.17 |

The benchmark has signals on only two days, and had hidden the worst case: each look at a host's files made events of the four days of signals around it. Leaving dates out is exact only if nothing inside a span survives. One thing did: a look with a time of day kept that day's signal, against the manual. That was mended first, and can change the records of such rows.

Timing shards in order had hidden another. Workers visit them in a scattered order, and each collection of garbage dropped the sheets that they had unpacked.

Each file that was read had its own pool of 2 MB blocks, which outlives two collections. With `GOGC=400`, a test that reads thousands of small files grew until the machine had no memory left. The pool is now the process's.

## `observe`

| Change | 2 million rows, in the first days | Before | After |
|---|---|--:|--:|
| Lulls say what a resolver holds, and the log's own index finds its source | The command | 34 | 16 to 22 |
| A cache's history ends with the scene, and so does the look ahead in it | The command, at 200,000 rows on day 60 | 3.9 | 3.6 |

## Updates and the first rehearsal

These are on a cluster, at 2 million rows.

| Change | Work | Before | After |
|---|---|--:|--:|
| The leader keeps a delta's rows from the census to the verdicts, and finds clients by their column | An update of 2%, the coordinators | 6.5 to 9.6 | 4.0 to 6.5 |
| The command fetches chunks 48 at a time, since each request costs a round with the quorum | The same, in all | 12 to 17 | 9 to 10 |
| Rooms for facts, a merge that packs as it reads, and fresh memory that is written before it is read | A day of signals, the command | 20 | 13 to 19 |
| One pass checks the rows and finds their latest date | The first rehearsal, a replica | Two passes | One |

## Rooflines

These are microseconds for a row on day 60, as this design does each part once. Twice the sum is the processor seconds at 2 million rows.

| Part | From a file | A day of signals | `observe` |
|---|--:|--:|--:|
| Read the file, sort and pack it, or add its facts | 3.5 | 6 | 1 |
| Check it, in the command and a replica | 2 | 2 | |
| Load a shard for the census, and count its sample | 1 | 5 | |
| Load it again | 1 | 4.5 | 4 |
| Draw, simulate and tally, or compare with the log | 5 | 8 | 11 |
| Sum | 12.5 | 25.5 | 16 |

The measured sums are 35, 73 and about 30 seconds. A cluster adds about 10 to the first two: three replicas write each byte, each worker plays the 10,000 caches and learns the automaton, and the nodes' heartbeats take a quarter of a core for as long as the command waits. No function has a tenth of any of these profiles, and the simulation mostly waits for the automaton's memory.

So half of 2ef3e40e's 53 from a file is below this design's floor on a cluster, and 25 seconds for `observe` are too once rows have several looks. Of a day of signals, another 10 are unexplained but for the machine's load. On a first day of signals each row gains a fact, so the command and a replica derive it as it was and as it is, which adds about 10 µs.

Day 700 was not run at 2 million rows. With signals on every day, 40,000 rows took 11 µs each for the census and 10 to 20 for the verdicts, against 26 and 50 before. That puts such a day at about 100 seconds.

| Not built | Would save | Why not |
|---|---|---|
| A census that derives only its sample | 2 µs of a day of signals, and 4 on day 700 | It also needs the most candidates of any row, and the users of those who have none. |
| The census and the verdicts in one round | One loading | Provisional blocks would be kept under the keys of final ones. |
| Workers that keep their shards between rounds | One loading | A bound row takes 1 kB, and a shard need not return to its worker. |
| Sheets that name a row by its place in its chunk | Under 1 µs of a loading | Newcomers, caches and repacked chunks would each need a second way. |

## Fewer passes

Deriving has no hot spot, but a first day of signals did it six times for each row: twice in the command, twice on a replica, and once in each round. These are processor seconds at 2 million rows on day 60, from the profiles of single runs with a load of 50 to 70. The runs before were up to a fifth slower for that alone.

| Change | Part | Before | After |
|---|---|--:|--:|
| `World.Follows` tells from the facts that a first signal only adds a newer look | The replicas | 28 | 10 |
| The same for a program that sends none, and rooms for each row's facts | The command | 25 | 18 |
| A worker freezes derived rows in the census, and thaws them for later rounds | The workers' loading | 18 | 9 |
| `observe` plays like resolvers together | Its replay | 16 | 8 |
| The log has an index of its own, and a shard's signals are fetched in one loop | Reading and finding | 5.5 | 2.5 |

Keeping shards had been rejected above, because a bound row takes 1 kB. An unbound one in a chunk's encoding takes a small part of that, and has no pointers.

The gate relies on `Follows`, so a random test holds it against the comparison of whole rows. That found four kinds of record in which a later signal reaches back, each of which now takes the long way. It also found [two slips in the long way](bugs/signals-were-called-outranked.md).

Day 700 was then run at 2 million rows, with a signal from each on every earlier day and 2% looked at daily. That past was entered in eight large updates.

| Processor seconds | Day 60 | Day 700 |
|---|--:|--:|
| The command, the replicas and the coordinators | 17 | 31 |
| Loading and deriving | 9 | 25 |
| Drawing, simulating and the rest of the workers' time | 19 | 37 |
| A further day of signals, against an aim of 70 | 45 | 93 |
| `observe`, against an aim of 25 | 24 | 52 |

The left column is for other rows than [the release's](past-figures.md#a-long-record), which came out higher. On day 700 the next day took 92, and both aims are missed. One loading and one simulation of everybody take 62, and reading and storing the signals 13, so this design's floor is about 75 here. `observe` is mostly that same loading and simulation. Only a proof that a repeated look changes no record would get under it.

A third of deriving on day 700 is making and sorting events. Keeping three days of signals beside each look, and not four, passed 200,000 random cases. It was left out: it would save under 2, and looks that are not at midnight seem to need the fourth.
