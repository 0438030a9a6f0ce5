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

## What spreadsheets taught us

Rewriting a sample file in 79 ways found one misreading that mattered: a last row labelled `Total` became a resolver
with everybody's users. It is now refused.
