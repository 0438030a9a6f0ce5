# Playing overload exactly

## Problem

Models 2 to 4 estimated each second's shares with a solver on the leader, and played every query only to confirm a `go`, on one core. The records were wrong in both directions, the reference with a 2% limit was `undecided`, and each new kind of load needed a special case in the census, the solver and the play.

## The two designs

| | The estimate (2ef3e40e) | The play |
|---|---|---|
| Shares come from | A fluid model of a census | The resolvers' own tries |
| Records | Approximate in and after a shortage | Equal to the plain scheduler's |
| Load that overload itself causes | Missing | Included |
| Rules of retrying | Written three times | Written once, in `resolver` |
| Runs on | The leader | [The workers](troupes.md) |
| Cost follows | The census | The tries that meet an overloaded site |
| A long overload | Gets an answer, perhaps a wrong one | Ends at a budget once it can be no `go` |

The play is several times slower: see [the evidence](../docs/internals/measurements.md#speed). It was chosen all the same, since no threshold made estimated verdicts safe. e7d692e7 deleted the estimate.

## Making the lottery fit

The play rests on one property: no second's load depends on its own share. The plain scheduler asserts that in every second. Three rules were needed for it. A try is an event of its own, and reads no later share. A client's fetch is counted beside a probe of the same second, whatever becomes of the probe. A forwarder that reaches the root asks a second later.

| Question | Tried or considered | Why not | Chosen |
|---|---|---|---|
| A forwarder's load depends on its cache's luck in the same second | A lag for each depth of cache | A phase would depend on later ones | One second, wherever a site has a limit |
| Real programs repeat a dropped query quickly | A fixed volley for each retry | A site collapses at about 45% of its capacity, since answered resolvers go on asking | As many queries as it took to be answered in that second |
| A resolver that retries every few seconds | One exponential threshold against the sum of shares | Any change of a share moves everybody's time | Draws that grow sparser with the wait |
| A site that is starved for months | The same | `recurring`'s ships made over 300 entries a day each: a day took 200 core-seconds | Gaps that follow the overload's age, not the wait's, and probes that wait too (d870bcc3) |
| Floods that last for months | Exact loads | A share for each second | Tries count as a 64th of the floods, and the load is rounded up. `halvard`'s shares take 5 kB. |
| A key that was published 1,000 days before a plan of five hours | Capacity holds throughout the past | The budget ran out before the baseline | A capacity without a date holds from the start |

## The budget

It counts events, and not time, so that every machine ends at the same second. At first it counted only the tries of overloaded seconds. `random-203` has a brief burst every quarter of an hour, so the troupes told of 155 million tries for 2% of the plan, at a tenth of its size, and the budget hardly moved. The tries after a page's first drop now count as a third. Those before it cannot count, since whether they are watched depends on the sharding.
