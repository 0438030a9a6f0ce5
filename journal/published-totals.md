# Published totals, and the 2018 example

## The problem

`observe` took only logs, but what gets published is a share: of sources (RFC 8145) or of users (RFC 8509). And at 0.5% the 2018 example was a `no-go` for 89 days, although the real switch went well. Each of its resolvers had one user, and half its inputs were fitted to what happened after the switch.

## The decisions

- **Sources are counted by the comparison's own tally,** with an empty log. So a total and a log of the same day have the same forecast.
- **Users are a range.** A sentinel is answered by the first validator on a user's way, but a cache above may answer too, and which of several caches is asked is open. The low end needs the key in all of them. A forwarder that does not validate counts with its caches. Counting only each resolver's own users would leave out most real ones.
- **No test against chance.** A published percentage often has no sample size, and the forecast's users are no independent sample. The difference is given in points.
- **No profile says whether its program answers sentinels.** It would be one more guess, so all validators count, and the manual says so.
- **Over HTTP the workers replay,** as for the gate's review. The command does it itself, as for a log.
- The table of prefixes and this one share a reader. The `variants` tool found no silent misreading in 128 variants of two tables, and each refusal names its line and cause.

With two million resolvers, two days of sources take 16 processor seconds, as a log of those days does, and give the same shares. A row of users for each of 460 days takes 106. Finding the caches' keys once a day, and not once a sheet, gained nothing (109), and was taken out. Publishers give a few such rows, so it was left there.

## The refit

The inputs were written down once, before the first rehearsal, and not changed after it. Everything fitted to later data went: the cache limits, the retry gap, the slow repairs and the flood.

| | Before | Now | Measured |
|---|---|---|---|
| Decision at 0.5% | `no-go` | `go` on 3 seeds | No major trouble |
| Sources without the key, 2018-10-10 | 3.9%, fitted | 3.9%, fitted | 3.9% |
| The same, 2019-03-21 | 0.8%, fitted | 0% | 0.8% |
| Largest error in cache turnover | 10 points | 12 points | |
| Queries on 2018-10-12, as a multiple | 2.3, with a fitted retry gap | 142 | 2.1 |
| Queries on 2019-01-12 | 14.6, fitted | 1.0 | 14.7 |

The first guess was that prompt repairs make the `go`. They do not: with a median of 1,000 days it is still a `go`, and with users in proportion to sources, a median of one day is a `no-go`. The `go` is APNIC's 99.93%, put in and read back. The curves after the switch got much worse, which shows how much of their earlier agreement was fitting.
