# A saved lag outlives the evidence against it

Found by: the property test of the order of writes.

**How it showed.** An observation that was entered after the last log lifted no lag. Nor did a late log which showed that two lacks had never overlapped. Posted lacks and kept ones were summed apart, which left the gate open.

**Cause.** The review of the kept logs could only add an objection, and knew nothing of posted findings.

**Fix.** The gate takes the review as if the logs had been saved again, and sums all lacks by resolver. A finding is reviewed before and after it is saved, so the seal changes just when the objections do.

**Test.** `TestEveryOrderOfWritesGivesTheSameObjections`, `TestAnObservationThatComesAfterTheLastLogLiftsItsLag` and `TestAPostedLackAddsUpWithThoseInKeptLogs`.

**Tried first.** Letting `observe --save` itself release a disproved lag also released an earlier, true one. Keeping every lag that only a wider margin would lift gave other objections in 2 of 2,000 records.

**Left on purpose.** A lag still stands if a later amendment only adds users or drops the awaited resolver, since anybody can do that (`TestALagGivesWayToEvidenceButNotToOtherFigures`). Objecting in the other order too would hold every record to its first, smallest census. A posted finding has no log, so it cannot count a resolver that is registered later.

**Cost.** Before an irreversible step, saving a finding takes two reviews.

**Since.** [One rule](../only-evidence-lifts-a-lag.md) has replaced this fix, and the tests that only held it.
