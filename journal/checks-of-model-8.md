# Checks of model 8

The last change of a rule was 50156d49. After it, 1d39d1c0 only made [an array longer](bugs/most-behaviours-panicked.md). [The manual](../docs/internals/testing.md) has the arguments, and [the promises](promises-of-model-8.md) have a page of their own.

| Check | Commit | Result |
|---|---|---|
| 30,000 fresh cases against the plain scheduler | 50156d49 | Equal. So were 30,000 others at cbc59ac4. |
| 504 fresh scenarios in the lab, seed 270113 | 50156d49 | 458 agree, 43 are lucky, and **one failure is missed** |
| 504 others, seed 270112 | cbc59ac4 | 462 agree, 37 are lucky, none missed |
| 504 others, seed 880110 | bc7b93fe | 453 agree, 49 are lucky, none missed |
| The manual's other properties | 50156d49 | Below |
| The outside cases | 1d39d1c0 | 766 of 770 right on a crowded machine. Three that had run out of time were right on a quiet one. `freezes-outgrow-budget` cannot set itself up, and `chance-floods-meet` was not run. |

## The missed failure

`knot-30` is born after an install has left only the new key in its image, so the real Knot fails until it is given the state that was observed two weeks later. The lab's model says `validates` for that time, and so does a rehearsal of the kept files with 42831560. A rehearsal with model 8 says `unknown`, by [the veto](forecasts-keep-their-veto.md).

The two differ because `lab/cases.go` takes only a resolver's first behaviour, and none of its forecasts. So the lab can show a better verdict than the report has. It was left as it is, and the scenario counts as missed: giving the lab the forecasts would also turn other comparisons into `unknown`, which checks less.

## The other properties

| Test | Cases | What happened |
|---|---|---|
| `TestARevisionGivesWhatARoundWould` | 883000013, 883000061 | [A panic](bugs/most-behaviours-panicked.md). All 100 pass at 1d39d1c0. |
| `TestWithholdingAnyLifeGivesNoBetterVerdict` | 883000051, 883000073, 883000223 | The whole life is `unknown` and does not fail, as in [the traced ones](withheld-lives.md). These were not traced. |
| `TestARehearsalEqualsThePlainSchedulers` | 883000001, 883000093 | Shares, records and margins are equal, but a phase is `undecided` where the plain judge, which knows no luck, has a `go`. They were not traced. |
| `TestTheWholePlayContradictsNoneThatWasCutShort` | 883000060 | A resolver `fails` of `stale-zsk` after the play's end, and is `unknown` in the whole play. It was not traced. |

bc7b93fe fails the last three cases too. An earlier run, from 881000000, had two complaints of the plain scheduler. One is `undecided` for want of room for chance. In the other the test was wrong: it counted a forecast as a candidate for all time, and now splices it as the engine does. Somebody else read that change.

## What the last fixes cost

bc7b93fe and 50156d49 ran in turns on 32 cores, three times each, on seed 7. The host held up one run of the first and two of the second, so the worse figures say more of the host than of the change.

| Seconds, every run | bc7b93fe | 50156d49 |
|---|--:|--:|
| `halvard` | 5.7, 4.8, 5.5 | 6.3, 6.6, 4.5 |
| At 2%, a `go` | 10.9, 9.7, 11.9 | 13.7, 13.9, 10.0 |
| A hundredth of that | 5.2, 4.9, 6.0 | 6.4, 6.7, 5.1 |
| Seconds that the host kept the processors waiting | 1, 2, 35 | 67, 93, 1 |

With either, `remedy` for 6,500 resolvers of `with-limits` had not ended after 70 s on four cores. A thin `go` of a small population can cost [seven times as much](open-leads.md) as before.

The source has 185,000 lines, so these fixes too added more than they replaced.
