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
