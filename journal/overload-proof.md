# Proving most seconds free of overload

This mechanism has been replaced: see [overload](overload.md).

## Problem

A verdict is right only if no site dropped an attempt that the engine took to be served. The example has 63 million
seconds, ten lanes (a site and a transport) and some 2 billion attempts, spread over up to 1,000 workers.

## Options

| Option | Figures |
|---|---|
| Count each second | 630 million counters for each worker, and a visit to every attempt. Not built. |
| Each shard bounds its own peak, and the peaks are summed | At least 1 from each of 1,000 shards, against a capacity of 300. Not built. |
| Count by the minute | Retries of 80 a second make 4,800 a minute, against 300. Not built. |
| Count series by their point in their period, in windows of days; then count the doubtful spans exactly | Two writes for a series of any length. About 170 KB from a worker with one shard. |

## Choice

The last. It makes the settlement a mere guess: whatever produced the cut-offs, a pass accepts them only if each serves
exactly its lane's capacity and no other second is over. So the settlement is free to take short cuts, and a mistake in
it costs a round, not an answer.

## Quiet windows

The columns were 94% of a result: 2.9 MB from a worker with 100,000 of 20 million resolvers, and hardly less for a smaller share.
Now each result is allowed its share of half the threshold, and a window that stays within that travels as one number (c9dd839).
The same result is 0.7 MB. What remains is mostly the two smallest TCP lanes, where a worker's allowance is below the noise of its
fullest columns. Its coordinator, with twenty times the allowance, levels those: 1.5 MB reach the leader instead of 7.

The other way was to send coarse bounds and ask again where they fail. It was not built: it costs a round, and the worker can
tell by itself which windows might fail. [The tier's journal](coordinator-tier.md#where-the-wait-went-on-200-workers) has the waits.

## Failures and wrong guesses

All figures are for the example, in core-seconds on a busy 32-core machine.

- At first the exact count simulated everyone again: 28, and 26 more after the settlement (07c0383). Workers now keep a
  log of their series, 8 bytes each, and the same count takes under 1 (258a050).
- We expected the bounds to be nearly free. They took 38 of 204, in cache misses. Entering a shard's series table by table
  only moved the cost to page faults, since each of 32 threads had its own tables: 77 in all and 2.8 GB. Tables shared by
  the threads gave 61 and 1.4 GB.
- The exact peak of a quiet lane would need every second. A report gives it only above a threshold, and says so.
- Keeping every second above that threshold filled 4 GB with a one-second TTL. A page that is busy throughout now keeps
  only its peak and its overloads.
