# Reading and storing inventories

**Problem.** Two million rows, no two alike, must be imported in 5 s. Afterwards a one-core worker must draw its
2,000 rows without loading the rest, and a row must mean exactly what the same fields mean in a generated group.

Figures are from a 32-core Xeon that other jobs were using, so they are rough.

## One path for groups and rows

A value is encoded once into bytes that need no plan, and bound to a plan where it is drawn. One table of kinds drives
both steps, so binding also checks bytes that came over the network. Keeping each cell's text would have been easier to
read in a dump, but every worker would have parsed it again for every rehearsal. That option was not built.

## Cells that hold YAML

| Reader for `[{mean_gap: 412h, for: {lognormal: {median: 5h, sigma: 1.5}}}]` | Time | Allocations |
|---|---|---|
| The YAML library, into a `yaml.Node` | 18 µs | 119 |
| Our own reader of flow style | 0.28 µs | 0 |

At two such cells a row the library would need 72 core-seconds, so inventories have their own small reader, which also
reads JSON Lines. Files of groups still go through the library, and rows of CSV through `encoding/csv`.

The first profile showed a cost that we had not expected: 54% of all processor time went to parsing durations with a
regular expression and big rationals. "Parse durations, dates and decimals without allocating" (57ba7cf) removed it.

With twelve columns, a shuffled file of two million rows is read, sorted, packed and checked against a plan in 1.0 to
1.3 s, as 275 MB of CSV or 589 MB of JSON Lines. The CSV takes 6.7 s on two cores. It is stored as 80 MB. Peak memory is
1.1 to 1.2 GB, which is more than we wanted: all rows are held until they are sorted.

## Shared caches

Rows are stored in order of id, so the caches of one shard's rows can lie in every other chunk. Each row that is
somebody's upstream is therefore stored a second time, in chunks that every worker loads. Loops can only pass through
those rows, so that is also the only place to look for them.

## Drawing

The example's groups first cost 1,110 ns a resolver ("Read, store and draw populations", dc90ace), with 22 restarts
each. Two thirds of that went to restarts, although an exponential draw takes only 6.5 ns: the schedule was an iterator
declared in a `for` clause, which Go copies on every turn. Plain loops gave 570 to 630 ns (c43c16d).

A row of an inventory costs about 1,000 ns with only one restart, of which 70% is loading and binding its chunk.
That misses our aim of drawing rows nearly as fast as groups. It adds about 1.4 core-seconds to a pass over two million.

## The wait for a rehearsal of two million rows

It should be 1.8 times shorter than at 76e6ec1, and was no shorter. This is one run's timeline after the change below.
Other jobs were using the 32 cores, so only the proportions hold.

| Part | Seconds | Core-seconds | What it waits for |
|---|--:|--:|---|
| Parsing, sorting, packing and checking in the command | 1.55 | 11 to 20 | Cores, fresh memory and the garbage collector |
| Saving on five replicas that share a disk | 0.95 | About 9 | Each replica's one writing goroutine, and the disk |
| The replica's own check, and the registration | 0.45 | About 3 | Cores |
| The census, with fetching and binding every chunk | 0.90 | About 7 | Cores, and round trips |
| The solver, the verdicts, the check and the report | 1.35 | About 23 | Cores |

More than half passes before the first resolver is played, and no part is over a third. So no one design could be enough.

| Design | Result | |
|---|---|---|
| A reader that lays its text out in order (a903423) | 7.5 to 4.7 core-seconds for a million rows: see [around the resolver](around-the-resolver.md) | Kept |
| Smaller chunks, and buffers that are used again (e5bc895) | 58.2 MB became 38.7. Reading and checking went from 13.3 core-seconds to 11.1. | Kept |
| Ask for a shard's chunks together (b59dba5) | One round trip for each shard, and not three. It was too small to measure on one machine. | Kept |
| Put off the second write of each chunk, from the log to a record of its own | Without any checkpoint, saving 38 MB took 1.17 to 1.40 s, against 1.38 to 1.69 s. | Not built: a sixth of one part was not worth a new state in the replica. |
| Read a column's picks in one loop, without moving the cursor | 1.3 to 1.6 core-seconds for a pass, against 1.4 | Not committed |
| Collect garbage less often (`GOGC=400` for every process) | 44 and 48 core-seconds in all, against 55 and 62. A busy machine lengthens each collection, so an idle one will gain less. | Not built: a heap could grow to five times what is in use. |

A column's texts mostly differ only in the middle, so a chunk now stores their shared ends once. Most rows of a column with many
values bring a new one, and that is now one code instead of a number that never repeats. Each section has its own zstd frame, and so its own
Huffman table. Opening a chunk costs a little more for that.

The target is missed. In three alternating runs the whole took 67, 58 and 59 core-seconds, against 74, 65 and 60 at 76e6ec1.

We had guessed that the second write was half of the saving, and that the automaton would halve the two passes. It gains little on these
rows, which restart seldom and have no caches or outages.

## What spreadsheets taught us

Rewriting a sample file in 79 ways found one misreading that mattered: a last row labelled `Total` became a resolver
with everybody's users. It is now refused.

## How a row of totals is told, at model 5

A row is taken for totals if its id says so. So is a row whose id is unlike the others, and whose users are the sum of theirs: the last row that has users, or any with an id of several words. Rollcall writes the note column `# no totals` where the ids are unlike each other, and sums are not looked for in such a file. In JSON Lines, the string `"null"` is the name of a key, site or upstream.
