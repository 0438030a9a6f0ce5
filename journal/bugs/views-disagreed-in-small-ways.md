# Views disagreed with the record in small ways

**Found by** a trial of the release as a new operator, over a two-year record.

**Cause.** Most views worded a thing for themselves, where another had the right function.

| How it showed | What came of it |
|---|---|
| `runs` said `go` beside a saved lag, and `remedy` "It needs no remedy". | `remedy` prints the report's `Warnings`. The lists of the command and the console have `Run.Reservation`. |
| The objections left out promises and assumptions unless every phase was a `go`. | From log format 8 they are always named. No step needs a reason that did not. `TestTheGateAsksForAReasonJustWhereTheManualDoes` had demanded the omission, and now demands the manual's rule. `remedy` names promises beside a `no-go` too. |
| `amend --update` printed the first seed's tables. | It shares `asShown` with `report`. |
| One plan had a margin of 417 users in `rehearse`, and 393 in `remedy` and `size`. | A `go` has the margin of its worst lottery in every ruling and reason. Giving the searches the report's margin instead was tried first, and hid the worse figure. |
| `size` asked for 1,531 queries a second where 1,361 drop nothing. | That is an eighth of headroom, which stayed if a lasting overload or the budget ended the search. One more trial takes it off. |
| `size` printed the line about promises twice. | `PremisesBeside` leaves out what the reason has. |
| With `--phase`, a sweep's legend spoke of the run. | It names the phase, and says that the decision is the run's. |
| `sweep --screen` suggested a `diff` of a run with itself. | It no longer does. |
| A plan could not be piped to `sweep`. | It was read twice, and is now read once. |
| A dry run with `--reason` ended "It needs --reason". | It says what the reason would answer. |
| A repeated amendment said that it was saved. | If the head has not moved, it says that nothing new is. That costs a plan's amendment one more read. |
| An edited row lost its owner, software and updates. | They had only moved to the row's latest date. A registered value that is still the only one is not listed. |
| K1's revoked tag took "no part in the rollover". | The note says whose tag it may be. |
| `remedy`'s only option had a day that had passed. | If all have, it searches again from today. Beginning there always would have made every search of a record depend on the clock. |
| A letter named neither the key nor the day of a contradiction, nor a promise that is too late. | It names them. |
| A letter gave the first candidate's cause as a fact. | A record has only that cause, so for a failing resolver with candidates it is worded as a possibility, even if they agree. Only rankings that list every resolver draw them to tell. |
| `backout` before the switch found "no way back". | It says that there is nothing to back out of. |
| `runs --all` broke names. | Its columns of names break no word, so a long one makes the table wider than the screen. |
| The README's first command exits 1. | That is `go run`, and the README says so. |
| A row from captures with K1 and K2 before the switch, and K2 alone after the revocation, is `unknown` in two finished phases. | No fault. One candidate is updated by hand, and may have dropped K1 while that still signed. The doubt ends soon after the switch, whose phase is a `go` with a grace of 72 hours. |
| `remedy` took two minutes on four shared cores, and `sensitivity` 40 s. | No wrong answer, and not measured again. |

**Tests.** The script `agreement`, additions to `other_seeds`, `further_lottery`, `sweep_screen`, `outstanding` and `observe`, `TestASearchThatIsCutShortAsksForNoMoreThanDropsNothing` and `TestASearchWhoseDaysHaveAllPassedBeginsAgainFromToday`.

**Cost.** Not measured.
