# One simulation from an origin

## Problem

Up to model 4, a second simulator of 1,608 lines worked out what had happened before the plan's start. Each rule had to be
written twice, and [three rounds of fixes](bugs/start-of-plan-changed-verdicts.md) still left five known wrong answers.
Two of them were a false `go`.

## Options

| Option | Result |
|---|---|
| Go on mending the second simulator | In a trial at 2ef3e40e it differed from an early start in 57 of 120,312 verdicts. |
| **Simulate from before the earliest date, with draws by the calendar** | In the same trial two origins 100 days apart differed in no verdict. Built in 4291ceb2 and 35edf82a, which removes 1,400 lines net. |

A resolver still needs a cached set and running timers at the origin. A **prelude** plays its last start by the ordinary rules,
moves each timer on by whole periods, and plays the last fetches.

Loss, random restarts and wrong clocks shift timers for good, so their phases depend on how long they have been simulated.
A run whose start lies before its first date therefore plays the prelude again just before that date. From there on, every start
gives the same records.

## What went wrong

The trial said that a far origin costs no time. That held only for resolvers that coast.

| Surprise | Cause | Fix |
|---|---|---|
| Plans of a few hours took 20 to over 100 core-seconds | A standby key had `published_since: -1000d`, and lossy resolvers played all those days | A key counts as always published once a year without any date has followed. Four such cases then took 0.8 to 4 core-seconds for their verdicts. |
| A plan of four hours still took over a minute | 100 days of hourly signing are 2,400 cycles | 1,000 cycles are enough too, if they cover 90 days. |
| Small sites were played through years of overload | A capacity had no date | It describes the start, unless `changes` dates it earlier. |
| A false `go` for 20,000 clients that fall back to the root | The prelude gave each a whole TTL, which scattered them | Their copies end with their cache's. |

We did not take 90 quiet days as enough for every zone. With a key 100 days old and a switch next week, the few resolvers that were
off for most of that time are just what an operator is asking about.

## Outages before the origin

Of 20,000 fresh cases of 24 resolvers, from 9000000, one gave another record under a later start (9011675). An outage by `mean_gap`
had stranded a Knot without TCP between the two origins. That lasts for good, and outages before the origin are not played.

| Option | Result |
|---|---|
| Forget a stranding at the first date | It hides a failure that was simulated, and gives a false `go` from any start. |
| Strand every such client at the origin | Wrong for one that has lost its state since the last outage. |
| **Let each prelude look at the caches' last outage, which is drawn by the calendar** | Chosen. The first date then gives the same stranding, whatever was simulated before. |

Such a client now fails in every baseline, although its owner would have noticed long ago. But nothing in the model frees it after
a simulated outage either, and the population says that those have always gone on.

## The finest rules at model 5

The manual has these in short.

| Part | Rule |
|---|---|
| Before the first date | A running resolver has learned whatever it could, but no key with `published_since`, even if its image has that key. Its timers count from its last start, or from a random moment if it has none. |
| Schedules | Restarts and outages by `mean_gap`, and a helper's timer, have always gone on. So a cache's last outage has left a client with `stays_on_tcp` and no TCP failing, unless that has since lost its state. An outage further up makes it `unknown`, unless a relay passes the silence on. Other schedules, and outages with an `offset`, begin there. |
| What has no date | `learned` without `observed_at` describes the start, and so does `clock_offset` for a clock that drifts. No owner or helper replaces stale anchors without a date before the start. |
| The limit | At most six years before the start are simulated, or 20,000 signing cycles if that is less. Older dates are applied at the origin, in their order and with no fetch between them. An older fault leaves no trace unless it lasts until the origin. An older `published_since` counts as always published, and so does one that is over a year before both the start and every other date, unless a profile has a hold-down of over three months. If 1,000 signing cycles take less than a year, those are enough, or 90 days at the least. |
