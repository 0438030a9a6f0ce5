# The failing share of every minute

**Problem.** A limit was looked at in one second of each phase, 72 hours after its step. A phase in which every user failed from the fourth day to the 80th was `go`, and so was a 12-hour outage of the only root site. The decision now needs the exact user-seconds of failure in every minute. A plan has up to three million minutes, a rehearsal makes millions of failures, and each thread of each worker has its own tally.

**Options.**

1. An array of minutes. Two years at 32 bytes a minute are 34 MB for each cause in each tally, which is over 1 GB for one cause on 32 threads, however few fail. Worked out, not built.
2. Coarse sums that bound the share, and a second pass over the minutes near a limit or the maximum. The tallies are tiny, but the worst minute always needs that pass, which repeats the simulation. Not built.
3. Only the changes. A failure is one change where it starts and one where it ends, each with what it adds to its own minute and to all later ones. Changes are appended to pages of 1,024 minutes, and a full page is summed by minute and cause before it may grow.

**Choice.** The third (e715fa4). The decision walks the summed changes once, and treats all the minutes between two of them as one stretch. Everything is integer arithmetic, so the order of merging cannot show.

Each rule gives one reading: the highest minute, the last minute, and the highest level that holds outside a grace for longer than `for`, which a stack of rising levels finds in the same walk. The reading with the least margin decides and explains the phase, so a `go` and a `no-go` come from the same code. The readings are taken twice: for the users known to fail, and for those who might.

**Cost** of two million failures of up to ten minutes, in 32 tallies of a two-year phase, on one core of a busy AMD EPYC (`go test ./report -bench Tally -benchtime 2x`):

| Failures begin | Add | Merge | Decide |
|---|---|---|---|
| Within two days | 134 ms | 1.6 ms | 0.2 ms |
| In 360 storms of ten minutes | 127 ms | 7.9 ms | 0.7 ms |
| Evenly over the two years | 215 ms | 102 ms | 94 ms |

Adding is spread over the threads. The last row is the worst case, with a change in nearly every minute.

**How it is checked.** 600 seeded cases are decided second by second straight from the definition, and compared with tallies that were shuffled, split, encoded and merged. The test demands that each of the three rules gives each of the three decisions.

**Where the definition left room.**

- *Offline for a whole phase.* Such a resolver spends no second failing, so it cannot make a phase `no-go`. It could be left out of the doubt as well, since the model knows that it was off. But nothing shows that it would have served its users, and a standby that is off through the switch is just what breaks later. It stays in doubt, and `except: [offline]` lets an operator say otherwise.
- *Opaque candidates that all fail, at different times.* The first candidate's failures used to count, so the order of the list chose between `no-go` and `undecided`. Now the resolver fails while all of them do, and is in doubt while some do.
- *A minute in which a grace ends* is judged on its whole share, which errs towards `no-go`.
- *A step that only destroys a key* leaves the zone as it was, and begins no grace.

**Mistakes.** Of two readings with the same level and start, the first version kept the one that it met first, and so told of a day's failure as "for 1m". The brute force could not see that, since the decision was right; the sentences worked out by hand did. And the limits on a population allowed 5 × 10¹⁸ users, whose seconds in one minute overflow 64 bits into a possible `go`. Such a population is now refused.
