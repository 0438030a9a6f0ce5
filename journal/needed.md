# Making `needed` enough

This mechanism has been replaced: see [census](census.md).

## The problem

In 27 of 3,000 random inputs, a site without limits was offered more in some second than its `needed`. In 7 more, the yardstick and the engine
gave different counts although nothing was dropped.

## How we found the causes

For each input we listed what the census held for the busiest second, and beside it each try that the yardstick sent then. That showed three sorts of fault.

| Sort | Fault | Input |
|---|---|--:|
| The yardstick | A probe was answered only after a lost fetch that ended in the same second, so the resolver recovered where it should fail. | 2311 |
| | Floods that an outage had cut off all came back in one second. | 692 |
| | A try whose reply was lost in fragments was also counted over TCP. | 4995 |
| | In the second of a site's return, clients asked it before their cache had heard. | 10067 |
| The rule lacked load | The probes after a burst of starts were bounded by a level that lags behind it. | 2016 |
| | A probe at the end of a hold-down was left out after a start. | 1910 |
| | A burst that joined a few leaving resolvers left with them. | 20421 |
| | Tries lost in fragments, which are half of such a resolver's queries. | 4995 |
| | Truncated replies while TCP is out. | 892 |
| | Fetches that wait for a site, of those who reject its set or turn back to a cache. | 10014, 349 |
| A mean hid a peak | A flood's ends are spread over slots of up to 1,024 seconds. | 2179 |
| | A few loud resolvers fail by chance. | `lossy-retries` |
| | A sleeping echo's second tries go to another site. | 1504 |
| | A level too small to take up, or a clump that hides among UDP's fetches. | 1059, 5248 |

The second sort also bears on verdicts, so both solvers now have that load.

## Options for the third sort

| Option | Finding |
|---|---|
| Play small runs without limits, and take their peak | Not built. It would pass the test, and help no large run. |
| Unroll the census into a bound, without the solver | Not built. It would lack the same load, and the sum of many periods' peaks is far too high. |
| Let the solver without limits take bounds (c8173a0) | Chosen. Its shares decide nothing, so no verdict becomes gloomier. `overload/needed.go` holds all that differs. |

These figures are for inputs 30,001 to 33,000, which no fix was made with. Both columns are held to the mended yardstick.

| | 4024f06 | f3eaba3 |
|---|--:|--:|
| Inputs in which `needed` is too low | 21 | 0 |
| `needed` over the played peak, where that is 100 or more: median | 1.60 | 1.62 |
| The same, 95th percentile | 2.31 | 2.53 |
| The same for every peak, most of which are a few queries: median | 3.0 | 3.0 |
| The same, 95th percentile | 7.0 | 7.0 |

## Failures and wrong guesses

- We took input 692 for failing resolvers in step, which the census would have to list. The burst was the yardstick's own.
- The first mend of the yardstick (d0ce5a1) had every event wait for the resolver's own first try. A client's fetch then got only what the probes had left of a second,
  and a staged case played a fifth more harm. Now it waits only if the probe's answer could change it (68438cd).
- The bound of one query a second for each resolver that is cut off first applied to every outage, and to all who had fallen back. `needed` was then up to 22 times the peak.

## Two later shortfalls

Both came of tries that are lost in fragments, and the solver without limits now takes a bound for each.

- In input 710163 `needed` was 10 for a peak of 70. A frozen site served a small expired set, so its resolvers went by the other sites' large one. The rule went by the size at home.
- In input 22899 it was 637 for 645. The census lists such a fetch in the second of its answer, and its first try had met another burst.

Of inputs from 720,000 on, the first 1,975 that lose fragments had no shortfall before or after. The sum of an input's `needed` grew by 5% at most.

## What is still missed

The second bound does not count sleeping echoes. The solver with limits has neither bound, and does not see a sleeping echo's second tries.
