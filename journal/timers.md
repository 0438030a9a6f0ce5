# Timers that can be stepped over

This engine has been replaced: see [skipping](skipping.md).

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

## Fewer steps

The profile of a pass over the example was flat, so we counted steps by group, and read single resolvers' traces for why each
skip ended. A healthy resolver took about 40 steps for its fetches. A third of them were spent where a ZSK roll took the response
over its buffer or back, and six on a second fetch after each change of anchors. Counts are for one resolver in 20, times 20.

| Change | Commit | Million steps |
|---|---|---|
| Before | a29053f | 122 |
| A fetch that used TCP skips on through changes of size, and a store that a second look would not change needs no second fetch | e2e930a | 89 |
| Follow forwarders' expiries, and pass over tries that cannot be answered | b9b354e | 77 |
| Skip more kinds of lives | 73b9d97 | 68 |
| Skip lives through a phase's end, and keep a fetch's cycle in registers | da78feb, taken out in 7a99538 | 65 |

The time fell less than the steps, from about 19 to 13 core-seconds in the model alone, because the steps that went were the cheapest.
The last row saved 4%, too little for one more rule. We found no way to make the step itself much cheaper: no line has 2% of it.

Short signatures and quick ZSK rolls stopped everyone's skips if they could matter to anyone. Judging them by each program's longest
TTL (fdf618b) took the example with 3-day signatures from 2,088 to 1,016 million steps, and with a ZSK roll every 14 days from 949
to 418. Programs that keep the whole TTL, and forwarders, still take a step or more for each signature or day there.

## Failures and wrong guesses

- The first 30 random cases all agreed, and 4 of the next 700 did not. A skipped series of probes could end on the one that
  loses every try, after the cache's timer had been put off for it. Mended in 258a050.
- One of the next 1,200 disagreed: a static resolver that had dropped a revoked anchor kept it dropped through skipped
  restarts. Mended in d2ef7ca. Thirty cases in CI would have found neither, so each is now a test of its own.
- Equality with the plain scheduler says nothing about the state machine that both share. Reading it found a false go:
  an outage before the start did not delay the hold-down of a standby key (d2ef7ca).
- Packet loss by the try would put single attempts all through every series. The model keeps only the fetch that loses
  every try, found by a geometric draw.
- A forwarder's fetches follow its cache's expiries, and have no period of their own: see [forwarders](forwarders.md).

## The finest rules for clocks at model 5

The manual has these in short.

| Part | Assumption |
|---|---|
| Clock | Signatures and hold-downs go by its own clock, and caches and probes by true time. But Unbound, BIND and PowerDNS keep those timers as dates. If their clock is ahead at a start and then set, they wait so much longer. So does an Unbound that had got no key set by then. A mend that sets a clock back makes each running hold-down so much longer, and one that sets it forward shortens none. But one that undoes an earlier mend leaves what was dated before that as it was. A key that is observed under a clock too far ahead to verify any set is dated by true time. For `distrusts_later_keys`, a key of unknown age is a hold-down old, or dates from the first observation, `published_since` or the plan's start if that is earlier. |
| A slow clock | One that is behind by more than `inception_offset` and its `skew` rejects each new set for a while. Whether a fetch falls into that time is drawn. If none does, it is `unknown` meanwhile, and so are the clients that it would fail: those with no other cache to turn to, or with `takes_first_error`. Further down a chain, once a cache has lost one upstream, any slow one above it counts. A BIND with such a clock is `unknown` under any key that it learns, since one rejected probe starts a hold-down again. |
| A hold-down that ends at the switch | A program with `probe_jitter`, such as Unbound, may really probe at any moment. So if a key signs alone less than a probe interval before its hold-down ends, the resolver and its clients are `unknown` until that has surely ended, unless they fail. It may have begun up to an interval after the key's publication, or else one probe's jitter later than drawn, but not after the next start or an observed `pending_since`. If its last anchor is revoked in that time, the doubt lasts. |
| Repair | The time of `repair_after` runs on through restarts, and through a set that has expired for no longer than its TTL, but not through outages. It runs even if users notice nothing. If it ends before an observation, it starts again there. A repair does not set the clock. |
| Refresh | `anchor_refresh` sees the keys of the resolver's home site. Like `unbound-anchor`, it leaves a read-only or wholly revoked state alone. On a timer it also follows RFC 5011 for static anchors that are kept, so a new key is added at the first run 30 days after the one that saw it. Runs at a start are not counted for that. |
