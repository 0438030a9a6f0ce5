# A new population erased the facts of updates

Found by: a case written against the rule that only a retraction takes a fact back.

**How it showed.** An update showed a bank's fixed anchor. `amend --population` with the first inventory dropped that, no phase turned, and `revoke` was saved without a reason.

**Cause.** The facts live in the population's manifest, and a new manifest has none.

**Fix.** The service puts the facts of each resolver that remains into the new population. [The decision](../whole-population-keeps-facts.md) has the other options. It refuses where a fact would be lost or a change ignored: the resolver became a generated one, a fact names a cache that has gone, or the facts would overrule a cell that the new row changes.

**A fault in the first fix.** With `--new-model` too, the write failed for a missing chunk. The gate compares against a carried-over population that is never saved, and read its sheets from the new one's store. `TestANewModelWithANewPopulationKeepsTheUpdates` covers that.

**Tests.** `TestANewPopulationKeepsTheUpdatesOfThoseWhoRemain`, `TestANewPopulationIsRefusedRatherThanLoseAFact`, `TestAPopulationThatWasWrittenOutCanBeSentBack`, `TestUpdatesPromisesAndLogsStillCountUnderThisModel`.
