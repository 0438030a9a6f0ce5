# Resolvers that restart all the time

This engine has been replaced: see [skipping](skipping.md).

## Problem

`daily-restarts` took 13 to 14 s against a target of 10. Its resolvers live through about a billion lives of the daemon.
In one process it used 185 core-seconds: two sample rounds (11), the verdicts (104), and a second whole pass (69)
that only counted the seconds which the bounds had not cleared. The workers' logs were too large to keep, so everyone was simulated again.
`short-ttl` had such a pass too (29 of 91).

A profile put nearly half of the time in the meter, which took each life as two calls. Printing the doubtful spans showed two causes:

- In `short-ttl` they were about fifteen spikes on each UDP lane, at the start, at steps and at rolls of the zone's key, and a day in all.
- In `daily-restarts` the sample doubted 105 days on two TCP lanes, with no spike in them. The layout's columns suit about one fetch a day
  from each resolver, and the even load alone filled them.

All figures are core-seconds in one process, without the build's CPU profile. They are single runs on a busy machine, and vary by about a tenth.
The records and reports stayed the same.

## Options

| Design | Commit | `daily-restarts` | `short-ttl` |
|---|---|---|---|
| At the start | a29053f | 185 | 91 |
| Cheaper lives: single fetches go to the meter in batches | 73b9d97 | 127, still in two passes | – |
| **Count ahead**: the first pass counts what the sample finds doubtful | 2a43bf7 | 127, in one pass | 54 |
| **Refine**: the sample chooses finer columns, and only what is still doubtful is counted ahead | f9478a0 | 79 | 53 |
| The first fetches of a regular schedule are one series | 911f42a | 65 | – |

Counting ahead lost on the case it was built for. It counted 440 days over six lanes, second by second. That cost 31 core-seconds in cache misses,
2.5 GB of memory and a result of 139 MB. With finer columns, less than a day was left to count, and the result was 1.4 MB.

Finer columns cannot clear a real spike, such as those of `short-ttl`. So both are kept: refine first, then count the rest ahead.
Where the logs do fit, counting ahead still saves the last round, and is done if the spans come to a day or less (b3de7de).

With seed 5, run side by side with the start, `daily-restarts` went from 161 to 63 and `short-ttl` from 88 to 51. Those include the same day's changes to the model.

## Other shapes

Only a healthy daemon with one series of fetches was skipped from restart to restart. We wrote other populations, on the plan of `daily-restarts`,
and most were far slower for their size. A life is now skipped too if it fails, has refetches beside its probes, has slow fetches,
has a key in hold-down, runs from a read-only disk or ends in an outage.

| Population | Resolvers | Before | After |
|---|---|---|---|
| Restart every hour | 20,000 | 68 | 2.1 |
| Every six minutes, with lost state | 2,000 | 69 | 3.1 |
| About daily, with a TTL of 20 minutes | 50,000 | 82 | 9.2 |
| About twice a day, with lost state, failing after the switch | 50,000 | 58 | 7.5 |
| Offline every night | 100,000 | 31 | 6.3 |
| About daily, without TCP | 50,000 | 14 | 6.6 |
| About daily, read-only | 50,000 | 3.9 | 2.1 |
| Daily, four programs | 100,000 | 5.9 | 3.4 |
| Daily, forwarders | 100,000 | 1.5 | 0.8 |

The engine's tests compare records and overloaded seconds, so they would miss a skipped fetch that was counted in the wrong second.
`model/relive_test.go` compares every attempt of `Run` with those of `Step`. It at once caught a life that was taken to end where the disk became read-only.

## What is still slow

- The cost follows the number of restarts, unless they are regular and too close for a second fetch. Each life's first probe has its own jitter, and the daily figures are exact.
- A fleet that restarts within seconds every night has a real spike each day, so its whole plan is counted. 100,000 of them within 20 s, beside 300,000 quiet resolvers,
  took 14 core-seconds and a result of 66 MB. Refining is wasted there: it was 10 without. Spread over ten minutes, they took 7 with it and 10 without.
- If that spike overloads a site, each night is a storm: 30,000 in one second took 35 core-seconds and 309 rounds.

## Wrong guesses

- We expected to cut the example's drawing and metering too. Its lives are few and long, and the meter takes about what it did.
  Only the sample's second round (about 1 core-second, now read from the sample's own log) and the last round went.
- Drawing seemed to cost 2.3 core-seconds a pass there. Alone it takes 0.6 µs a resolver, or 1.2. Part of the rest was on its first two stores, probably page faults in new waiters.
- The sample first ran without accounts. Series then do not end at a step as they do under verdicts, and it missed a spike of `short-ttl`, which cost another 8.
