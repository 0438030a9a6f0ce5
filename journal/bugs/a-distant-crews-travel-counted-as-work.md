# A distant crew's travel counted as work

**Found by** reading the code. It changed no answer.

**Cause.** The round trip was the least of all exchanges and of a default of 50 ms, so it was never learned to be longer. The rest passed for work, which more workers or a move could shorten.

**Failed attempt.** Without the default, a crew whose every exchange is long with work took that for travel, and gave nothing to workers who joined (`TestWorkersWhoJoinGetTroupesIfThatPays`).

**Fix.** The renewal of a seat takes no work, so the quickest one shows a worker's distance. That raises the bound of 50 ms. The rule for playing on alone keeps the old bound.

**Test.** `TestTheRoundTripOfADistantCrewIsLearned`. No distant crew was timed.

**Cost.** None.
