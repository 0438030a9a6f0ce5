# The gate's review: forecast on the workers, revised by a coordinator, sealed in the ledger

## The problem

Before an irreversible step, the saved logs of signals are compared again with the forecast. Each replica did that for itself, for each state of the record, by replaying every resolver. One saved log thus made an update of one row dearer than a rehearsal.

All figures are core-seconds of all processes, for an inventory of 2 million rows with daily logs of 200,000 sources and daily updates of 2%, on three replicas, two coordinators and two workers. `go run ./bench -runs 1 -limit 30m at-the-gate` has the same shape. The table has the range of three runs of 0b60904d and 848a55c5 in turn, on an idle machine. The other figures are single runs on a very busy one, which adds up to a quarter.

| | Before | After | Target |
|---|--:|--:|--:|
| One row, on the first day | 46–58 | 2.9–3.5 | 3 |
| One row, on the second | 45–65 | 2.5–3.0 | 3 |
| The replicas' part of eight reports after that | 53–57 | 0.2–0.3 | 0.2 for each other replica |
| The second day's update | 62–70 | 17–18 | 20 |
| The second day's `observe --save` | 68–73 | 4.7–5.3 | 30 |
| The first day's `observe --save` | 19–21 | 17–18 | 30 |
| The first day's update, which has the workers' round | 50–51 | 35–40 | |

On the busy machine, day 60 cost 7.7 for the log and 21.5 for the update, and the two days before it 33 in all. That run's second day met the last of the wrong guesses below, but its third cost 25, and another run's second 22.5. So the last day costs 1.2 to 1.3 times the second, against a target of 1.5. One row then costs 4.2, which misses its target: more sources lack a key, and clients have more kinds of lives.

## The profile, and the roofline

Of 58 for one row, the replica took 41: 17.5 to replay everybody, 9 to draw everybody once more for the caches' users, 3.7 to find the first date, and the rest for the collector and the logs. The coordinator took 5 to count denials and 2 for the first date, and the command 5 for the first date.

None of that depends on the changed row. What must be done is to open the chunks in which changed rows lie (0.5 ms each, so 1 s for each process that follows a 2% update, which touches all), to replay those rows and their clients (15 µs each), and to set the sources beside the forecast (one cache miss for each row, 0.2 s). That is about 1 for one row, and 10 for a day's update.

## What was done, and what each gained

| Change | Commit | Gain |
|---|---|---|
| A revision stores each chunk's first date, with a hash of what deriving depends on | c21103e0 | 2 for each binding, of which a write has four or five |
| The workers write each resolver's keys into *sheets* (`sim/holdings`, 21 bytes a row), which also give the caches' users. A coordinator keeps them, and replays only a delta's rows. It keeps the joined logs too. | d6196285 | 41 to 1.3 for a review after one row. 5 for `observe`, which draws everybody only once. |
| The replica seals what the gate found, under the run's head | d6196285 | 28 to 0.03 on each other replica |
| The count of denials is revised like the census | d6196285 | 7 for each update |
| A small index of the sources that lack some key, and routes looked up once for each thread | d6196285 | 1.1 to 0.85 for a review |
| Changed sheets keep their dictionaries | cbe938d7 | 1.4 to 0.4 for an update |
| `observe --save` borrows the coordinator's sheets | a07ea514 | 26 to 5 on the second day, and 37 to 12 on day 33 |
| After a dozen logs, a summary that holds for any forecast | f19b975b | The command's share on day 60 falls from 11 to 4.4 |
| The sheets and logs are kept beyond the shared cache | e42572ec | 5.6 for each review, from about day 55 |
| A cache notes on which days it hears each kind of signal, in place of a set of stretches | e42572ec | 1.0 to 0.3 for a review on day 60 |

## Why it is safe

- A question holds all that its answer depends on, so it does not matter which coordinator answers, or when. No epoch is needed.
- The ledger takes a result only for the head that the run has, and no head comes back. Without one, the step gets `unavailable`, which no reason answers. That includes a coordinator of another release, which does not know the route.
- Only the coordinator's own verdict that the logs cannot be compared becomes an objection, as it did on the replica.
- Kept sheets are used only under the same shares and window, and for inputs that `Revision` accepts.

`TestEveryReportAndObjectionIsThatOfAFreshRun` tells each random story to real nodes, with a restart, and to a service that keeps nothing. It passed 1,000 stories before the last three changes above, and 300 others with them. Records of the releases 2c2f673d, d9cac0c3 and 2ef3e40e, each with a log and a later update, had the same seal and objections once carried over as with the replica's review.

## Not taken

- **Subtracting a delta's rows from the last tally.** A tally depends on the logs and on the margin, and both change daily. The sheets depend on neither.
- **Having the leader push the review with its seals.** Saving a log changes no phase, so the leader would need a new kind of work, and an epoch. A reader's pull needs neither.
- **A review on the replica when no coordinator answers.** It would bring back the memory and the cost where they hurt most. The price is that a log which is saved during such an outage leaves the gate closed until it ends.
- **One delta for both the reports and the sheets.** It would save 3 of an update's 17, but only if the run's leader is also the reviewer, and it holds 160 MB between the two.

## Wrong guesses

- That the new review would equal the old. One of 200 records differed, which showed [an old bug](bugs/old-log-excused-a-caches-lack.md). With that fixed in both, 600 agreed in every byte.
- That the shared cache of 256 MiB would keep the joined logs. It did for about 55 days, until the open layers of facts had grown enough to push them out each day.
- That preferring the first coordinator would keep all replicas with it. One that had not heard from it took it for distant, and the workers replayed everybody again.

## Left

- A plan's amendment, other shares or a restart of that coordinator cost one round of about 20.
- The replica still reads all rows, once for each state, if a saved jump is of a cache, or if the resolvers that lost users once had more of them than the margin.

## The largest stakes

Once every `go` had its luck checked, each update also counted whose luck matters, and that read all rows. One row cost 15 to 16 on day 62, and a day's update 34. The count is now revised too (3d965898), which gave 5.0 and 27 with the profiler on. Each of its 32 parts lists its 257 largest, so some thousands are known in order, and changed rows are taken out and put in. Everybody is counted again if too few are left, or if a cache may have lost its last client.

The rest of that one row is flat: 1.3 for the pass over the sheets, 0.6 for the collector, 0.5 for the command, 0.3 to draw the largest, and 0.3 to add up the census. Of the update, the two scans of the delta take 4.8 and the replays 5.8.

| `at-the-gate`, 60 days | Day 2: log, update, one row | Day 60 | The last day against the second |
|---|--:|--:|--:|
| Before every `go` had its luck checked, with a load of 60 to 130 | 5, 20, 3 | 9, 23, 4 | 1.3 |
| With that and the revised stakes, with a load of 100 to 430 | 5, 17, 4 | 8, 28, 4 | 1.6 |

The second run misses the target of 1.5. Its second day met the lower load, and it has not been repeated on a quiet machine.

`TestEveryReportAndObjectionIsThatOfAFreshRun` passed 740 further stories with trails, and 385 more with the revised stakes too.
