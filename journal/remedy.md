# How `remedy` finds the least that will do

**Problem.** The example with a limit of 0.5% is no-go in four phases, and some 20,000 owners have a resolver in trouble.
A rehearsal takes about a second, and the whole search should take a minute. So it can try about fifty things.

## Saying that an owner has mended

The journal holds a population only in its encoded form, and a generated resolver's owner is drawn. No file could say
"these 200 owners do something".

| Option | Cost |
|---|---|
| Write every resolver as a row | Two million rows that each repeat their group's draws, for every rehearsal. Not built. |
| Split each group by owner | Ids change, and with them every draw, so the result cannot be compared with the run. Not built. |
| A list of `mends` that is applied as each resolver is drawn (89bcc0e) | One lookup for each resolver. A trial changes only the manifest, and shares the inventory's chunks. |

We took the third. At first an inventory on its own got the mends written into its rows, where they passed for facts: see [dated mends](dated-mends.md).
At first an option for groups and an inventory together had two files to pass, and forgetting one dropped resolvers
silently. Now the YAML file names the other (4d75149).

## Choosing owners

Measured on the example at a tenth of its size, with the same fixes and one seed:

| Design | Owners | Rehearsals |
|---|---|---|
| Halve the ranking of `owners --lasting` (a script; not committed) | 136 | 12, and more as the list grows |
| Cover the demands that rehearsals reveal (feff9f7) | 132 | 6 |

The ranking counts everybody who ever fails. A limit cares about one minute, and a cache's owner, with no users of its own,
comes last although mending it saves all its clients. So the second design rehearses once with every owner mended, and takes
the difference of the two runs' records at the deciding minute of each phase as each owner's gain. Each further rehearsal
corrects how much must be gained, and may add a minute. The cover is greedy, then exact among the 200 most useful owners,
and at the end single owners are dropped while rehearsals last. On small cases it equals a search of every set.

It saves only four owners on this example, as its owners' sizes differ by orders of magnitude. It matters more for caches, and for
owners whose troubles fall in different phases.

## Dates and capacity

A delay is probed across two years and narrowed before the first success, as in [the earliest date](earliest-date.md).
Dates that break a timing rule cost no rehearsal. Capacity starts from each report's `needed`, shrinks all sites together,
and then each alone.

## Wrong guesses

- We began capacity from the peak load. That includes retries, which spill over to the small sites, and `examples/storm` came out
  at 62,672 more queries a second, with nearly the same capacity at all three. From `needed` it is 47,252, though the
  overload rule changed in between.
- We took "clear of the ZSK overlap" to be the shortest move that helps. The exhaustive test found a go one day sooner, since
  caches bridge the last day. The move is now narrowed like a delay.
- Each lever first had 56 rehearsals for 500,000 resolvers. The storm then took 68 s on a busy machine, much of it to learn that no
  date helps. A lever now has 24 there, and probes dates no closer than four weeks.
- Of two owners who would both do, the first by name was chosen, which left a margin of 59 users in the tutorial. The larger leaves 749.

The limits on rehearsals are now part of [a budget of work](search-budget.md).
