# One answer for each question

The command, HTTP, the console and the exported record [disagreed](bugs/each-interface-chose-for-itself.md) about seeds, statuses and stories. Each now calls one of these, and only formats the result.

| Question | Function |
|---|---|
| Whose records? | `records.Choose` |
| Whose figures, for the run or for one phase? | `records.ChooseFigures` |
| Which owners, as of which day? | `OwnersQuery.Choose`, then `FindOwners` |
| What happened to this resolver? | `analysis.Explain` |

## Options

**The seed of a phase.** Figures are those of the seed that comes nearest to the phase's limits. The same rule for owners was the first guess, and is wrong: in `publish` all seeds often tie, the first then wins, and the letters miss the bank that breaks the switch on the second. So a phase's owners are on its own seed only if it is no `go`. [Users at risk](bugs/a-tie-of-seeds-hid-a-risk.md) break a tie.

**Where a story meets the record.** `service` cannot read saved signals, since that takes `observe`, which lies above it. Adding the sentences on both sides of the route would have doubled them on a cluster. So `Service.Explain` stays a plain replay, with its own route, and `explain` over HTTP is `analysis.Explain`. That looks for one resolver among the signals, without a pass over the others.

**The harm of a lack in signals.** Ranking by status first would put an owner of 3 users above one whose million fail. A lack counts like any other risk instead, from its day to the plan's end.

**The harm of a stolen key.** It counts from the theft. That was not enough: 1,000 users exposed for 153 days do less than 900,000 who fail for 14 hours within a grace. So where exposure decides, exposed users rank first.

## The test

`TestAllFourInterfacesAgree` draws ten records, with two to four seeds, promises, lags, thefts and up to three performed steps. Five are kept and read without a cluster, and then served by `up`. Five are kept on that cluster and read with a viewer's certificate. It fails if the draws lack any of the hard cases. It takes about 20 s beside the other tests of its package.

## Seen in Chromium

All on a cluster of `up`, with the forms filled in and sent in the browser.

| | What was done | What the page said |
|---|---|---|
| C1 | Amended a swept rollover. Deleted a swept run, and reused its name. | "sweep of r2 (since changed)", "go from publish on, for the run as it was"; "(since deleted)" on the sweep and the branch |
| C2 | Drew a real rollover's last step, after a `no-go` | The rehearsal's one page has no draws. The rollover's has "judged from review on, 8 of 8". |
| C3 | Exported a record with a lack, a broken promise and an overdue one | The three owners of `owners`, with the same statuses and harm |
| C4 | Opened two phases of six seeds | Seed 5 with 20,000 users and seed 1 with 60,000, as `report --phase`. It names the seed that decides the run. |
| C5 | Studied that rollover's sensitivity | "from review on", and "past was no-go at switch", in the command too |
| C6 | Opened the screen of a variant that overload breaks | "Passed the screen", with its sweep and settings |
| C7 | Raised the limit on that rollover | "From review on: Go", and "past was no-go at switch" |
| C8 | Opened the stories of a lack and of an overdue promise | Each begins with that, and has a remedy. The lack's owner is first, with 410,000 users. |
| C9 | Opened the load of a play that ended early | The curves end at the shade, and the figures are "at least" or "not known". |
| C10 | Saved the one page of `examples/emergency` | The exposure of `report`, and 37.8% of all users |
| C11 | Deleted a run that two sweeps share | "its 2 runs? It leaves 1 run", "These sweeps lose it too", then "have not begun, or were deleted" |
| C12 | Drew TTLs with the offered dates | "0 of 8" |
| C13 | Drew four dates eight times | Four dots, each "drawn 2 times" |
| C14 | Swept a run of seeds 1 to 3 on seed 7 | "go, but not tried on all of the run's seeds" |
| C15 | Swept a plan with a theft | Exposed, users at limit and allowed, equal to the command's |
| C16 | Looked at the timeline and two one pages at 380 pixels | Every step is named, and the legend has "forecast" and "not played". |
| C17 | Ranked a run that only a stolen key breaks | The bank that trusts it is first, with 153,000 user-days. |
| C18 | Tried each of the five | A banner for the viewer, an error without a flag, no chart without limits, "did you mean "switch"?", and both resolvers found |

That found three more, now fixed: the search showed no trouble for a resolver with a lack, a phase's links dropped its seed, and the one page's share of exposed users read as exact although others may be.
Reading the change again found a fourth: `owners RUN-seed-2` lacked the signals of `owners RUN --seed 2`.
