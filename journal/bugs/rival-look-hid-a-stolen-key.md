# A look of the same day hid a stolen key

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** Two observations of one date differed on the stolen key. Nobody was or might be exposed, and the run was a `go`.

**Cause.** Such looks were merged to the keys that both show. That is the worse reading for validating, and the better one for exposure.

**Fix.** A stolen key that the last day leaves open makes a further candidate.

**Test.** `TestEitherOfTwoLooksOfOneDayMayShowAStolenKey`.

**Cost.** Adding a `compromise` to a plan recomputes every phase of a run that has dated facts.
