# A source's only site passed for a fact, although others were not captured

Found by: reading an earlier fix.

**How it showed.** A resolver that was known only from a capture of one site was kept from the faults of the others, without a word in the report.

**Cause.** The earlier fix covered only updates of known resolvers.

**Fix.** Such a row has `path` under `assumed`, which reaches the report and the gate. Leaving the site out would instead spare a resolver that really has no other.

**Test.** `TestOneSiteIsOnlyAssumedUnlessAllWereCaptured`.

**Cost.** None.

A tester found this fix incomplete: no fact carries the mark, so a row that joins by an update lacks it, and no update settles it. Both are known issues. The mark should follow the site's own fact, as those of `tcp` and `edns` do.
