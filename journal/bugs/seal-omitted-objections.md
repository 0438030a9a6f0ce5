# The seal stayed although the objections changed

Found by: a check of clients' records against the promises.

**How it showed.** A reason for one objection let a step past another that came later: a promise, late evidence, or a second departure of the same kind (seal-misses-new-objection, worse-departure-keeps-seal, second-departure-keeps-seal).

**Cause.** The seal hashed the reports and the last lag. Departures were told apart by their kinds.

**Fix.** The seal also counts each change of the inputs, and each finding that changes the objections. So it never returns. Departures are told apart by their words, less the time left and the network's error.

**Test.** `TestAnAmendmentThatChangesNoReportChangesTheSeal`, `TestLooksGiveTheSameObjectionsInAnyOrder`.

**Not taken.** A hash of the objections' words would change with the time of each look, and the ledger cannot find them all.

**Cost.** News that lifts an objection ends approvals too. So does a jump that grows.
