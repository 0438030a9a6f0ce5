# An amendment made a refused step a go without a turn, if its date was not the planned one

Found by: a tester (core).

**How it showed.** `revoke` was refused for an earlier date than planned. After an amendment the same step was saved without a reason. Postponing, amending and moving back did the same.

**Cause.** An amendment was judged only on the dates that the run had at that moment, and those were a go.

**Fix.** A real rollover remembers the phases that were seen to be no go on other dates, and a forecast's branch tells it so with each seal. For a later amendment they are at stake on any calendar but the one that the run had then. Rehearsing the inputs from before the amendment on the real date would be exact for dates, but would leave out the evidence that came since.

The first version put them at stake only once the run's dates were nearer to the bad ones, to spare a postponed ceremony that is an hour late. A tester of the fix found three ways around it: postponing the next step too, which outweighed the one that came back; renaming the step; and deleting the branch, which alone held the no-go. So nothing measures nearness any more.

**Test.** `TestOtherDatesHideNoTurn`. Two of its stories that needed no reason, a day beside the plan and a second postponement, now need one. `TestTheGateAsksForAReasonJustWhereTheManualDoes` knows the rule too.

**Cost.** Log format 4. After a no-go on other dates and any amendment that is not exempt, a step that is off its planned time needs a reason. An amendment that comes before anybody has seen the no-go is no turn, as on the planned dates.

**A tester found** that dates which were no `go` under d138f83 were forgotten after the upgrade, since its commands noted none. `amend --new-model` now takes them from the run's reports on other plans, and from the forecast branches that are left. `TestDatesThatWereNoGoUnderFormat3CountWithTheNewModel` shows it. A branch that was deleted before the upgrade is beyond recall, and an amendment that d138f83 has judged keeps its judgement, even if the run has since gone back to the dates that were no `go`. The upgrade step says so. At first the change of model itself then became a turn, as a tester found: old runs store no dates, so every calendar looked new. The test had given them some.

**Another tester (operator's tools) found** the same in the other order. While `revoke` was a `no-go`, an amendment deleted an outage that lay in a later phase. Other dates then moved `revoke` to where the outage had been. The amendment had left the `no-go` alone, so nothing was at stake, and it was forgotten. A phase that is no `go` on the present dates now counts as a setback too (`TestAnAmendmentOfLaterPhasesHidesNoTurnOnOtherDates`).
That tester also moved the dates while the report of a step that had just been saved was awaited. Its forecast had gone with the step, so the `no-go` was forgotten. A step now notes the decisions first (`TestANoGoIsRememberedWhileTheReportOfItsStepIsAwaited`).
A tester of those two fixes got past them with an irreversible step in between, which cleared every setback. One that is still no `go` now stays (`TestAnAmendmentStaysNotedPastAStepWhileItsNoGoStands`). They had also made a turn of putting off the end to make room for a postponement. That bears only on the last phase, so it gains no other setback (`TestPuttingOffTheEndToPostponeAStepIsNoTurn`).
