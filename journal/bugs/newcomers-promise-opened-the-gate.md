# A new resolver's promised install needed no reason

Found by: the review of d138f83.

**How it showed.** A row with an install still to come joined by `--update` or `--add-population`, and `revoke` was saved without a reason. Under a known id it was a promise.

**Cause.** Only resolvers that both populations had were searched for installs.

**Fix.** Those that join are searched too.

**Test.** `TestTheGateAsksForAReasonJustWhereTheManualDoes`.

**Cost.** One more pass over the population when somebody joins. Such promises that d138f83 has saved stay unmarked.
