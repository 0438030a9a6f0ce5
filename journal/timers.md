# Timers that can be stepped over

## Problem

Two years at a 48-hour TTL is over a thousand fetches for each resolver, and a failing one that retries every minute
makes a million. One event takes the state machine about 110 ns, so 2 million healthy resolvers would cost some
250 core-seconds a pass. Cost has to follow what changes. This had to be decided before the model was written.

## Options

| Option | Consequence |
|---|---|
| Each timer counts from the end of the last fetch, with fresh jitter | The n-th fetch depends on all before it. Nothing can be skipped. Not built. |
| The n-th fetch is at start + n × period + a bounded draw | It can be indexed, but its load is not a series: proving a second free of overload means visiting each fetch. Not built. |
| Jitter is drawn once for a series, and timers count from a fetch's first try | A herd spreads as widely as under the second option, and a stretch is one (first, period, count). |

## Choice

The third. While a fetch runs, everything that it consults says until when its answer holds. If the fetch changes no
anchor, its repeats up to that time are skipped. The plain scheduler takes the same steps without skipping, and a seeded
test compares the two.

Skipping only within one life of the daemon (07c0383) left restarts as the main cost. Passing over whole lives (258a050)
took these, for one resolver of the example on one core:

| Group | Within a life | Whole lives too |
|---|---|---|
| container: 122 restarts, state lost | 48 µs | 17 µs |
| home-router: 41 restarts, behind a cache | 26 µs | 8.6 µs |
| enterprise: 12 restarts | 7.9 µs | 7.6 µs |

## Failures and wrong guesses

- The first 30 random cases all agreed, and 4 of the next 700 did not. A skipped series of probes could end on the one that
  loses every try, after the cache's timer had been put off for it. Mended in 258a050.
- One of the next 1,200 disagreed: a static resolver that had dropped a revoked anchor kept it dropped through skipped
  restarts. Mended in d2ef7ca. Thirty cases in CI would have found neither, so each is now a test of its own.
- Equality with the plain scheduler says nothing about the state machine that both share. Reading it found a false go:
  an outage before the start did not delay the hold-down of a standby key (d2ef7ca).
- Packet loss by the try would put single attempts all through every series. The model keeps only the fetch that loses
  every try, found by a geometric draw.
- A forwarder's fetches follow its cache's expiries. They repeat when the cache renews at a fixed period, and not when the
  cache is itself a forwarder. Following them without the state machine took only a quarter off (41 to 31 core-seconds
  for 200,000 resolvers), and that case is still slow.
