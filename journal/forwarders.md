# Stepping over a forwarder's fetches

This engine has been replaced: see [skipping](skipping.md).

## Problem

A forwarder's copy expires with its cache's, so each fetch fixes the time of the next, and a stretch is not a series.
When the cache goes down, the place in that chain decides when the forwarder fails. `giant-caches` took 236 core-seconds.
Populations that we wrote to be unlike it were far worse: 3,500 with a loss of up to 10% and a TTL of 20 minutes.

## Options

| Option | Outcome |
|---|---|
| Ask the cache's history for each fetch, without the state machine | The first design. It took only a quarter off. |
| Take whole cycles where the cache renews at a fixed period | Kept. A cache that forwards has no such period. |
| List a forwarding cache's renewals, and walk the list | Kept. Too long for a TTL under about an hour. |
| Start from a second in which every client must fetch | Kept for those TTLs, where copies run out between probes. It cannot count fetches. |
| Remember where chains came out, for other clients | Not built: it needs a shared table, and helps only large caches. |
| Skip uncounted, and replay a resolver that might have lost a fetch | Not built: the chain counts exactly, without a second path. |

## What it gave

Core-seconds in the model for 2 million resolvers, from one in 200 to 3,000, on a busy machine. Single runs vary by a third.

| Input | Change | Commit | Before | After |
|---|---|---|---|---|
| `giant-caches` | The chain | b9b354e | 278 | 27 |
| The same at a TTL of 20 minutes | A forwarding cache records only its probes | 172a819 | 4.5 MB a cache | 30 kB |
| One resolver in 100 loses 90% or more | Pass over hopeless tries, then runs of lost fetches | b9b354e, d5acc6f | 549 | 120 |
| Loss of up to 10%, TTL of 20 minutes | The chain counts, and takes the probes | 92553bf | 3,526 | 112 |
| `giant-caches` with that loss | The same | 92553bf | 2,008 | 142 |
| Three clocks in ten hours or months off, TTL of a minute | Ask how long the same set is on offer; a hopeless clock ignores new signatures | 4ef59a5 | 892 | 147 |
| `minute-ttl` | Follow a refetch that keeps step with the probe | 14c05ba | 131 | 62 |

Whole rehearsals then took 42 core-seconds for `giant-caches`, 87 for `lossy-forwarders` and 60 for `minute-ttl`.

## Failures and wrong guesses

- Two wrong records were older than this work, and took thousands of random cases to meet. A refetch in the longer first gap
  between probes went uncounted (8627130). A refetch in the very second of a probe is not put off by it, and the skip forgot that (bfb99fb).
- Three were new. A fetch that turns validation off changes how the next one asks (bfb99fb). A cache's history ran on past its
  skip when the next real fetch brought the same copy (b51c245), and again when the expiry above moved back (d8e5585).
  The general random cases missed the last two; cases made of chains of forwarders found them.
- A run of 396,000 such cases found two more. The rules took no offered set to be over an hour past its expiry, which a cache with a
  long retry breaks: clients now skip nothing there. And a restart frees a stranded forwarder that loses its state (28e80a5).
- Three regression cases written by hand passed on the faulty code, and were dropped. Try each on the old code first.
- Working out offers on demand was quadratic under a cache that offers an expired copy (e622e4c).
- `minute-ttl` first had the sites of `giant-caches`, and took 1,967 core-seconds in ten rounds. With ten times the capacity it
  takes 60. The smallest site was close to its TCP limit for weeks; that input is still slow.

## Still followed fetch by fetch

- A lossy forwarder under a forwarding cache, or a lossy forwarding cache, at a TTL under an hour.
- A cache that does not probe, under a forwarding cache; and any cache under one that offers an expired copy.
- A clock that is hours behind fails anew after each signing. With daily signing and a fifth of all clocks doing so or worse, a pass takes about 230 core-seconds.
