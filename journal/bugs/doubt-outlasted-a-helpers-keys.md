# Keys that a helper brought passed for sure

**Found by** `TestLaterEvidenceClearsNoEarlierPhase`, which also holds the last verdicts against the true lives: seeds 10 and 182 of 500.

**How it showed.** There were two ways, and in each the harm came after the forecast's date.

- An Unbound with a weekly helper forwards to a cache that is in doubt, and its only anchor is revoked. In truth the failing cache showed it the revocation at once, so it stopped validating for good. In the record the helper came first, and it validated.
- An Unbound with fixed anchors and a helper loses its state, and keeps it from some unknown day on. The restart of that change took the fetched key for two days. The course that bounds the gap validated.

**Cause.** `refresh` ended every doubt about the keys. And the bounding course has no helper, so it took a key that was only seen for part of the image.

**Fix.** A helper's keys are unsure if a cache in doubt may have shown the revocation first. The bounding course of a resolver that may forget what its helper fetches has no looks.

**Test.** Seed 10 is among that test's own. For the other, `TestAChangeMayCostAKeyThatWasSeenButOnlyFetched`.

**Cost.** Not measured.
