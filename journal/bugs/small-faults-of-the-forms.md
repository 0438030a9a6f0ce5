# Small faults of the console's forms

Found by: using the console in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A computing what-if could not be stopped. | Only searches had the button. | Every rehearsal that the console may delete has it. | `TestAComputingRehearsalIsStoppedButNoRealRollover` |
| An error stayed after its field was corrected. | The preview redraws only what is inside the form, and a sweep's form has none. | Typing takes a field's error away, and the last takes the banner. | `TestTheLoopOnRunningNodes`: "a mistake", "a sweep" |
| A branch of a deleted run offered a comparison with it. | The link came from a name. | The origin must exist, and be older than the trial. | `TestATrialKeepsItsPastWhateverBecomesOfItsOrigin` |
| An id with two spaces was not found as it is shown. | A page shows them as one. | The search folds spacing, as it does case. | `TestOwnersAreRankedAsByTheCommandAndFoundByAnySpelling` |
