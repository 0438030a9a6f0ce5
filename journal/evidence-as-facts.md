# Evidence as dated facts

**Problem.** At 2ef3e40e an update overwrote a row. Each source that must not erase another had got a rule of its own, 1,329 lines in all, and the rules passed marks to each other in the field `assumed`. Three looks of different days were entered in all six orders, and the order changed the verdict in 187 of 300 random sets. In 100, some order validated a resolver that date order did not.

## What an update means

| Option | Result |
|---|---|
| One more rule for each find | That is how the 1,329 lines came about. A row forgets which source said what, and when, so no rule can put a late arrival in its place. |
| Keep the files, and replay them in date order through the old rules | Not built. Rows of one day would still depend on their order, and a file has many dates. |
| **A set of facts, and one pure function from the set to the row** | Chosen. Order, splitting and repeats cannot matter, since a set has none. A correction needs `--retract`. |

The old rules are gone, but the package `facts` is larger than they were. It also holds what `import signals` used to decide, and what reads the rows of format 2.

Three things did not fit the plain design.

- **A row without a date** has only the day of its entry, so two of them that give the same field do depend on their order. Refusing them would have refused `id,owner`. The property test therefore gives undated rows fields of their own.
- **A span keeps all its days.** Keeping only the first and last of equal looks fails once an older log falls between them. Runs of days cost two numbers, so a signal that is the same for 700 days takes as much room as on the first.
- **The origin is a fact too.** A chunk notes its earliest date, which sets where the simulation begins and so moves everybody's timers. At first a retraction left that date behind, so a mistyped year changed the digests for good. A chunk with a retraction is now summed up anew.

## How facts are stored

An update of 2% touches every chunk, so writing facts into the chunks would store the inventory again: 32 MB a day at 2 million rows. One chunk for each column would still store `observed_at` whole. So an update is a layer of its own, sorted by id. [An earlier round](chunks-by-id.md) had rejected layers because equal populations get different hashes. They do, but digests depend only on the records.

A reader looks into every layer, and the journal keeps every layer that any population has had. So merging saves time and costs room. The newer layers are merged with an older one once they outweigh it by a factor. These are 730 daily updates of 2% of 50,000 rows, whose chunks take 0.68 MB:

| Factor | Layers stored, MB | Manifests, MB | Layers to read, mean and most | Processor seconds for all updates |
|--:|--:|--:|--:|--:|
| 1 | 17.3 | 9.6 | 4, 8 | 68 |
| 3 | 13.2 | 10.4 | 6, 12 | 66 |
| **7** | 11.4 | 11.2 | 10, 22 | 76 |
| 15 | 9.5 | 12.3 | 15, 32 | 78 |

Beyond 7, the longer manifests take back most of what is saved. At 200,000 rows, the 730 updates stored 40 MB of layers and 40 MB of manifests. Each manifest lists every chunk again, so half of the room could still be saved by storing that list as a blob of its own.

## What is left open

Keys have a history, and so have the settings that a simulation can change. The latest value of any other [holds from the origin on](bugs/later-setting-rewrote-the-past.md).
