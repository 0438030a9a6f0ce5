# What the overload rule is judged by

This mechanism has been replaced: see [exact-overload](exact-overload.md).

## The problem

`reference.PlayEveryQuery` was the measure of the overload rule, but its tests compared only mean harm, in inputs without forwarders, TTL changes, clocks or loss.
Fifteen inputs were a `go` by the rule and a `no-go` when played. It also lacked three loads: lost tries, the queries of busy resolvers while the root drops theirs, and `tries_when_bogus` at other sites.

## Decisions, in random inputs

A generator draws every field that bears on load, and a test compares each phase's decision. With the census of model 2, 16 of its first 200 inputs had a false `go`, and `needed` was too low in 171.

A `go` that is played as something else counts as false unless chance explains it. Chance is ruled out in either of two ways:

- Four more lotteries among the same resolvers give no `go`, and the nearest is further from the rule's margin than they are from each other.
- Four more seeds of the whole input give no `go` when played, and at least three do by the rule.

The first alone misses a large error with a large spread. The second alone misses one that needs a certain population, such as a cache whose home site is out.

`needed` is compared with the busiest second of a play without limits, since that play and one at the `needed` capacities are the same up to the first dropped query.

## Busy resolvers

A failing Knot, dnsmasq or PowerDNS asks again for each uncached name. The table gives the worst minute's failing share when played. The inputs are in `internal/sim/reference/testdata`.

| Those queries | `lossy-retries` | `missed-key-flood` at 3,000 a second, as its outage ends |
|---|--:|--:|
| are left out | 2.2% | `go` |
| are pure load (8de8d95) | 91% | `no-go`, 67% |
| end at the first answer (7acafbe) | 4.6% | `go`, 1.7% |

Pure load was my first choice, because floods already work that way. It was wrong: resolvers that got thousands of answers a second went on asking, and kept a site down.
A real one recovers at that first answer. The model lets it fail until its own next fetch, so that the rules for one resolver stay as they are, and the error is towards harm.

## Another candidate's load

Only an opaque resolver's first candidate adds load. At first, any overload that another's would cause left the phase `undecided`. That was 6 of the 175 rightful `go`s in 300 inputs, mostly where nobody would have failed.
Now such a phase is rehearsed again with that candidate first (6d6404c), which left 1. A run pays for it only if nothing else stands in the way of a `go`.

## A fault in the yardstick itself

A cache's first try went through the lottery, while its clients acted earlier in the same second and saw an expired set. That made false failures wherever a signature ran out, and I first took them for a false `go`.
Clients now wait for that draw. A test holds the yardstick to the engine's counts wherever nothing is dropped.

## Speed

Floods are counted in bulk, a lottery draws only where a site is full, and resolvers are woken from a wheel instead of a heap. Long plans get fewer resolvers, since one that fails has an event every few seconds.
Together these took one random input from 2.4 core-seconds to 0.4, on a busy machine.
