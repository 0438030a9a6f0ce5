# How `sensitivity` varies 42 assumptions in a minute

**Problem.** The example has 42 shares, rates and delays. Two rehearsals for each, five seeds and the search for turns make about 100
rehearsals of two million resolvers.

## Options

Measured on the example at a tenth of its size, with a limit of 0.5%, on a busy machine. The second and third rows were forced
to screen, which they would not do at that size.

| Design | Processor time | Of the true first eight |
|---|---|---|
| Every assumption on the whole population | 468 s | All |
| Each on its own group first, and the eight largest changes in any phase on the whole (feff9f7) | 199 s | Six |
| The same, discounting a phase by its distance from the worst | 198 s | Seven, in the same order |
| One assumption of every group in each rehearsal | Not built | A report has no worst minute for each group, and a cache's effect would be laid to its clients |
| A sample of the resolvers | Not built | Users are so skewed that a sample has another worst minute |

We took the third for large populations, and the first where it is cheap. A group comes with its caches and their clients, so only
overload is missed, and every figure in the chart is from a whole rehearsal. The one that screening missed was within chance. Its place
went to the caches' outages, which are large at a time when little else fails.

Screening has since become cheaper: see [work that a search need not do](needless-work.md).

## What counts as an effect

A share is scaled by its odds, so that 3% and 97% move alike and never leave the range. A `uniform` is scaled by its width, since the
width of a firmware push's window is the assumption, and its date is a fact.

Both sides use the run's own seed, so most resolvers keep their draws and even a small change is real for that seed. But it tells an operator
nothing if another seed moves the worst minute further. So chance is twice the deviation across seeds. Repeating each
assumption on each seed would resolve smaller effects, at five times the cost.

## Where the results live

The console only reads, and a record should not take a minute to write. So both searches keep their result in the journal, beside the run.
It is outside the hash chain: it is advice that can be worked out again, and asking for it should not change a run's head.

## What a `go` with a capacity costs

Since [two loads could cancel out](bugs/cancelling-loads-hid-what-a-go-rests-on.md), no weak assumption of such a run is varied together with another. These are processor seconds, from one run each on three cores of a busy machine. The first population is the example with a limit of 2%, 100 times its capacity for UDP and 1,000 times that for TCP. The second has 1.8 million resolvers, and one small group that can flood a site.

| Design | Ample sites | Whole rehearsals | A small site |
|---|---|---|---|
| All weak ones together (2c2f673d) | 599 | 35 | 176 |
| Each on everybody (5ece85b5) | 1,615 | 101 | 177 |
| The same, unless the sites have room for its part | 623 | About 36, and 67 of parts | 189 |

We took the third. A rehearsal of a part takes about 1.3 s, against 17 s. It found the same three turns as the second, and the 33 that it called minor were all a `go` and within chance there. Like the screen, it trusts a thinned part to stand for its group.

It saves nothing where overload is played. With the example's own capacities one rehearsal of the `go` takes 250 s, so we estimate 9,000 s for the first design and 25,000 s for the other two. Neither was run. Under model 8 that rehearsal took 177 s, and a study with `--timeout 60s` ended on time, still in its screen. Rehearsing each without drops, and playing only those whose load differs from the run's, was not built: the cut-offs [seldom stay the same](needless-work.md), and any tolerance could hide the end of a thin `go`.
