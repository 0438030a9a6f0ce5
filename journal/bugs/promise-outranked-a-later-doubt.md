# A promise of TCP outranked a later doubt

**Found by** holding the doubt of TCP against the rule that a later observation outranks a promise.

**How it showed.** An owner promised TCP from day 50. On day 60 a capture showed a truncation that no TCP followed, and the resolver still validated after the revocation.

**Cause.** A mend yields to the dates in `settings_before`, and a standing doubt wrote none. So the mend gave TCP to both of the resolver's ways.

**Fix.** In a population with mends, the doubt dates `tcp`. A resolver that was known to lack TCP then fails as it did before the promise, and any other is rehearsed both ways. A promise from the doubt's day on holds.

**Test.** `TestADoubtOutranksOnlyEarlierPromises`.
