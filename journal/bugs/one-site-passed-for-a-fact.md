# A source's only site passed for a fact, although others were not captured

Found by: reading an earlier fix.

**How it showed.** A resolver that was known only from a capture of one site was kept from the faults of the others, without a word in the report.

**Cause.** The earlier fix covered only updates of known resolvers.

**Fix.** Such a row has `path` under `assumed`, which reaches the report and the gate. Leaving the site out would instead spare a resolver that really has no other.

**Test.** `TestOneSiteIsOnlyAssumedUnlessAllWereCaptured`.

**Cost.** None.
