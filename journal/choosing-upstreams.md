# Which of its upstreams a forwarder ends up with

## Problem

Real forwarders pick among upstreams by round-trip times and chance. Modelling that needs state which changes at every
query, so nothing could be skipped. But a verdict asks only whether a resolver fails at some moment of a phase.

## Choice

A forwarder has no favourite. It looks at what all its caches offer, and its profile says which reply counts: the first,
the best (`tries_when_bogus`), or the worst (`asks_any_upstream`, `takes_first_error`). One that fails for some of its
queries counts as failing.

## How the rules were found

2,483 runs of the real programs were kept, and compared with the model after each change. They guided the rules, so they
are no measure of its accuracy.

| Rules | Disagree | False `validates` |
|---|---|---|
| As first written from single observations | 14 | 3 |
| Knot sticks to TCP only if a fetch of the key set finds all its caches off; a reply that is too large sends a forwarder elsewhere; a bogus cache notices an outage of the root | 5 | 2 |
| BIND hands on the first reply that it gets, even if it then finds a valid one | 6 | 0 |
| It does so only until the TTL ends, and stalls only after a second unverified probe | 1 | 0 |

That third rule (f26232b, mended in f0e036b) was a wrong guess: it failed BIND's clients for as long as its home site
was stale, where real ones fail for hours. More runs showed that BIND hands on only a set that expired in its cache,
until the TTL ends.

## A cost that was nearly missed

A cache that held a bogus set for longer than its TTL offered it with no time left, so each client fetched it every
second. The results were right, but 400 random cases took 54 million steps. Letting the copy last until the cache next
fetches took them to 1.4 million.
