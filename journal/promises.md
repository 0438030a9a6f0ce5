# The promise check for model 5

**Problem.** Release 2ef3e40e made 80 promises, and this one adds more. Somebody who had written none of the code listed them, and looked for a recorded history that checks each. Numbers are those of [the fault test](../test/faults/README.md).

## What is new

| Promise | Checked by |
|---|---|
| Overload is played exactly, whichever worker or leader is lost | 27, 37 |
| A play ends at the same budget, also after faults and amendments. `size` finds the same. | 50, added |
| A `no-go` that is told early comes true | 50, added |
| Facts give the same in any order, and only a retraction takes one back | 47, added |
| A saved departure shows, changes the seal and asks for a reason | 48 and a story of 42, added |
| Members change and the authority rotates, with nothing lost and no write held for 2 s | 38 to 40, 44 |
| A lost majority goes on only by a recovery | 41 |
| Approvals, and a planner's rights | 42, 43 |
| Fair shares, and monitoring | 45, 46 |
| The console makes and deletes rehearsals, and nothing else | 51, added |
| Log format 5 comes by a rolling upgrade, during which no irreversible step passes | 30 |
| That holds under load and faults, and `amend --new-model` gives a fresh run's reports | 49, added |

Two older promises got their first history too: that `--add-population` undoes no racing write, and that a dry run saves nothing and ends as the step would.

## What no history checks

Only tests inside one process, or without faults, check these.

| Kind | Promises |
|---|---|
| Only in [the simulation](../test/simulation/README.md) | That a majority of disks hold a write when it is acknowledged; lost unsynced writes; full disks; skewed clocks |
| Files | That an output appears whole or not at all; that replicas of different backups never join; that the data of releases before 2ef3e40e opens |
| Memory | Each budget, that no decision depends on it, and that runs take turns. `Crowds` no longer fills its budget. |
| Time | How soon a dead or frozen node is noticed; slow links; that a newer majority goes on after 20 s; that phases are sealed during a long play |
| Size | 1,000 workers. `ManyWorkers` passed with 200 and 2 million resolvers, at de4d53a4. |
| Refusals | Unknown and repeated fields; each role on each route; exit code 130; the reasons for dropping resolvers or an irreversible action; an answer's memory of 65,536 versions |
| Security | That old members cannot reach a restored cluster; that an edited export fails; that no private key is read; formulas in CSV |
| Others | The Go API's digests; `--play-all`; `watch` itself, whose findings the history posts over HTTP; the console's searches and sweeps |

## Can the new checks fail?

| Planted with `-overlay` | Caught by |
|---|---|
| A retraction does nothing; a fact keeps only the date that came last | `Facts` |
| The gate ignores a departure | `Facts` |
| The console takes a form from another origin | `TheConsole` |
| The budget differs between processes | `Budgets`, as an alarm |
| An early `no-go` names the wrong phase | `AnEarlyNoGo` |
| A new model brings back the first population | `UpgradeUnderLoad` |

`Budgets` missed the wrong phase, since its play ended before the first poll. Its 14,000 resolvers were also too few to be played on the workers. So it has 70,000, and `AnEarlyNoGo` holds up the census until a poll is due.

## What it found

- [The repeat of a saved amendment was refused after an upgrade](bugs/repeat-refused-after-an-upgrade.md).
- `POST /v1/runs/{run}/looks` refused the `note` that every write takes.

Both are fixed. [The write that is refused with a colleague's](bugs/write-refused-with-a-colleagues.md) stays. The journal cannot tell a rival's write from the repeat of a lost one, so any fix lets a step be saved after its refusal.

The new rule for upgrades was wrong at first, in two of nine schedules. It did not allow for a refusal whose answer is lost, so that only its repeat is seen, nor for a correction of a step that had been refused.

## The last check

It ran once, at e3ed6ea8, with seeds from 870000, in 12 minutes on 13 cores. It did not pass whole.

| Part | Size | Result |
|---|---|---|
| Real processes | 160 records of 82,980 calls: 24 schedules, 20 of contests, 10 of books, 14 each of facts, approvals and the console, 9 storms, 4 recoveries, 3 changes of members, 2 or 3 of each other kind, 100 workers, and every staged story | One complaint, which was the checker's fault |
| Upgrades from 2ef3e40e | The staged ones, 4 under load and faults, and one by the manual beside 131 rehearsals | Passed |
| Fair shares | One run | 1.6 times as long as alone |
| The simulation | 300 schedules, and about 260 with changing members | [One hang, which is open](bugs/learner-with-the-longest-log.md) |

The complaint was of a turn "that did not happen", in `TestTheRulesOfAChange`. The journal was right: a phase had been no `go` before an amendment, and a date had changed since. The checker lacked that rule. It has it now, and accepts that entry. `Outside` was not run, and the sizes are about a tenth of those in the fault test's README.
