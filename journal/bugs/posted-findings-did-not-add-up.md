# Findings that were posted without their logs did not add up

Found by: a test of the real cluster.

**How it showed.** Two resolvers lacked K2 on two days, each within the margin. Saved over HTTP, they made no lag (posted-signals-do-not-add-up).

**Cause.** Lacks were added up only from kept logs.

**Fix.** A finding without its log names its largest lacks, and the ledger adds those up.

**Test.** `TestTheGateFindsEachLag`.

**Left.** They are not added to the lacks in kept logs.
