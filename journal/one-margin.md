# The gate's one margin

**Problem.** Added users, lost users, earlier limits and the end each had a test of their own, and each took the others' changes as given. Lags went by the reports' margin, and jumps by `users_failing`. Six cases passed an irreversible step without a reason by combining two of those.

**Decision.** `gate.Terms` holds every plan and the stakes (each resolver's most users, and by seed how many users there are above the fewest). One function turns those and the sealed reports into a `Margin`. A `go` that is below zero on it is `Thin`, and the reviewers of logs and jumps are handed the same number. The terms count until a step's reason has answered `Thin`. Any reason used to end the lost users.

| Option | Outcome |
|---|---|
| Rehearse a branch on the strictest terms | Exact, but a second forecast after nearly every update, and a write for each reader. Not built. |
| Arithmetic on the reports, and on the verdicts of those who lost users | Chosen. It needs no simulation. |
| Also hold the margins of earlier planned dates | Not built: one early `go` with a thin margin would make a lag of any lack for two years. |

**What follows from it.** Since the margin weighs users, newcomers and the end by itself, an amendment that mixes them with new dates or newer evidence need not be a turn. Nor need one that is sent while reports are awaited.

**Counts from captures.** One that replaces another is no fall, and a stated count that one replaces is kept. The total counts whatever its source. The first version left assumed counts out of the total too. A tester then turned a `no-go` into a `go` without a reason, by importing the same capture with a larger `--users`, and lost a stated count behind two captures.

**Luck.** A coordinator replays whoever exceeds the gate's margin at their most users, unless the report has replayed them with as many. It holds each against a population in which nobody else fails and whose limit is that margin. So the peak is scaled with it, and is too kind where the peak is what leaves the margin thin. Clients are not replayed as witnesses, and nor is the drift of many. Objecting without a replay was rejected, since a growing healthy record nearly always has a resolver between the two margins.

**An earlier end.** No report covers the time that it cut off. So the last phase is `Thin` as soon as anything else has changed.

**Bounds that err to the safe side.**
- Exposure is known only where a phase ends, so an earlier end counts with the worse of the two around it.
- If anybody may be exposed, all lost users count as exposed.
- If a cause was excepted later, everybody who fails or is unknown in the phase counts.

**Where the order still matters.** A saved lag outlasts any amendment, since only evidence lifts it. So a lag that was saved under a date with a thin margin stays when the step moves to a better date, while in the other order there is none. The seeded test therefore moves the step into a thinner margin and between equal ones, and not out of one.

**Strangers.** A jumping source that is not registered counts with [the mean at its most](bugs/newcomers-hid-a-strangers-jump.md).

**The test.** The seeded test passed 2,000 records from seed 10,000 (`-margins 2000 -first-margin 10000`), and 42831560 fails 2 of its first 80. After [the rule for jumps](one-rule-for-jumps.md) it passed 2,000 more from seed 50,000. Seed 51,150 stopped that run: one row of its update is the sum of the others, which is rightly refused as a row of totals. The updates now have the column `# no totals`, and it passes. After [the room for chance](bugs/a-lag-used-the-room-for-chance.md) and [the further seeds](bugs/the-first-seed-excused-a-lack.md), 2,000 from seed 300,000 passed, and at 83dfb135 2,000 from seed 400,000, with none left out. Both times the 13 cases of the gate were right, and the healthy two years needed no reason on `up --replicas 3` (`go test ./test/gate -run TwoYears -import-every 7 -cluster FILE`, 304 s).

**Leads that showed nothing.** A replica with 96 MiB saved `revoke` without a reason after an update of 450,000 counts. An operator's rows without K2, 49 and 89 days after its publication, leave the switch `undecided`.

**A wrong guess.** The first version of that test passed because its rows lacked `software`, so that every phase was `undecided`. It now counts how many records were open, turned and lagged.

**Cost.** Where stated users have fallen and somebody fails, the gate always reads those phases' verdicts. A step on another date compares the logs again if that date leaves less margin. Once stated users have changed, a report at the gate needs a coordinator for its seal, once for each state. `observe` and `watch` know the earlier plans but not the earlier counts, so the gate can find a lag that they did not.
