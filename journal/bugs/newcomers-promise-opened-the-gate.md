# A new resolver's promised install needed no reason

Found by: the review of d138f83.

**How it showed.** A row with an install still to come joined by `--update` or `--add-population`, and `revoke` was saved without a reason. Under a known id it was a promise.

**Cause.** Only resolvers that both populations had were searched for installs.

**Fix.** Those that join are searched too.

A tester of the fix found that one row with a mistyped future date made every install before it count as past, also after the date was corrected. While such evidence stands, only the last saved step now shows what is past, except in a drill. Bounding the present by the clock was not enough: an install of yesterday that nobody has seen is a promise too.

Promises that d138f83 had saved stayed unmarked. `amend --new-model` now looks for them in the history. An old population that it cannot read counts as one.

**Test.** `TestANewModelMarksThePromisesThatAnEarlierReleaseMissed`, `TestMisdatedEvidenceHidesNoPromise`, `TestTheGateAsksForAReasonJustWhereTheManualDoes`.

**Cost.** One more pass over the population when somebody joins. Carrying a real rollover over compares the populations of each amendment since its last irreversible step once more.
