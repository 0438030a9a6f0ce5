# An amendment made a refused step a go without a turn, if its date was not the planned one

Found by: a tester (core).

**How it showed.** `revoke` was refused for an earlier date than planned. After an amendment the same step was saved without a reason. Postponing, amending and moving back did the same.

**Cause.** An amendment was judged only on the dates that the run had at that moment, and those were a go.

**Fix.** An amendment also notes the dates that were seen to be no go. Their phases are at stake once the run's dates are nearer to those than to the ones it had. Putting them at stake for any other date would ask for a reason whenever a postponed ceremony is an hour late. Rehearsing the inputs from before the amendment on the real date would be exact for dates, but would leave out the evidence that came since.

**Test.** `TestOtherDatesHideNoTurn`.

**Cost.** Log format 4. An amendment that comes before anybody has seen the no-go is no turn, as on the planned dates.
