# A trial opened on the seed of its past, and the gate's objections were out of sight

Found by: reading the console's pages in Chromium, for a real rollover with a back-out, and for one with a saved lag and eleven amendments.

| How it showed | Cause | Fix |
|---|---|---|
| Under "From back-out on: Go", on 5 of 5 seeds, all five seeds were marked as a `no-go`. A trial opened on the seed that was worst in its past, and `sensitivity` and `diff` took that one too. | Only the headline left the past out. | `Report.RulingFrom` chooses the seed everywhere. |
| `runs` listed a trial with a failed past as "go, on promises". | That text replaced "go from back-out on". | It is added. |
| `report` said "From publish on, where the real rollover stood" of a branch at an earlier step. | A branch's past ends where it branches. | It says "From publish on". |
| The first screen had two green banners and no objection. | The objections came after all amendments. | They follow the decisions. |
| The one-page record lacked "not routine" and each amendment's reason. | It had its own wording. | It uses the report's. |

**Tests.** `TestATrialOpensOnTheSeedThatDecidesWhatIsAhead`, `TestEverySeedShowsAllThatTheReportSaysOfTheRun`, which now has a saved lag too.
