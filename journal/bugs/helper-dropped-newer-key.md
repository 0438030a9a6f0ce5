# A helper behind a frozen site dropped a newer key

Found by: random lives with withheld evidence (case 901182).

**How it showed.** An Unbound with `anchor_refresh` failed for a week, but validated if it was known only by two observations.

**Cause.** The model's helper replaced all anchors with the keys of a frozen site, and so took away the new signer. No helper runs before an observation, which is safe only if helpers take no key away.

**Fix.** A helper keeps the anchors that are published, although its site does not show them yet.

**Test.** `TestRareLivesGetNoBetterVerdictFromLessEvidence`. [The other cases](../withheld-lives.md) had other causes.

**Cost.** Such a run of the helper is not shared among resolvers.
