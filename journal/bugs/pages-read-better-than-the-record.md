# Pages read better than the record

**Found by** using the console in Chromium, also at 380 pixels.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rehearsal's one page said "8 of 8 draws would be a go" under its `no-go`. | It took any draws of its inputs, also those of a real rollover that leave the past out. | Draws must have the run's past, and come from that run or from files. They name the step from which they were judged. | `TestOnePageHasOnlyTheDrawsOfItsOwnRun` |
| A site that can serve 2 queries a second served 1,100, with "0% dropped". The command listed such bursts too. | After the play's end, a report has the load of a root that drops nothing. | `Phase.PlayedSites` cuts that off for both. What is left is "at least". | `TestNothingTellsOfTimeThatWasNotPlayed` |
| The one page of a theft did not say who still trusts the key. | It had only the decision's reason. | It has the last exposure. | `TestTheExposedAreShownAsExposed` |
| A range of TTLs seemed to save a plan in 4 of 8 draws. | The form also drew the dates that it offers. | Draws of a setting leave those alone. | `TestDrawsOfASettingLeaveTheOfferedDatesAlone` |
| A sweep's `go` had nearly as many users failing as its `no-go`. | The page worked out the worst minute, which may lie in a grace. | It shows the command's `sweep.Outcome`. | `TestASweepHasTheFiguresOfTheCommand` |
| Narrow charts named no step, and the forecast's marker looked like a level. | Labels had one layout, for 720 pixels. | They have a second for 240. The forecast is a shade with a legend. | `fits`, in every browser test of layout |
| The search missed a network by an address in it, and a name by its punycode. | It had its own rules of spelling. | It uses the population's. | `TestASearchFindsAnIDByAnySpelling` |

Smaller ones: a dot stood for repeated draws in silence, a viewer's forms gave no reason for having no button, a form's error named a flag, a sweep without limits had an empty chart, and a mistyped phase was offered no step to come.

The owners' harm after the play's end was right, and the sentence above it wrong: a failure that no drop can change is in the records.

**Cost.** None that can be measured. Stored reports and their JSON are as they were.
