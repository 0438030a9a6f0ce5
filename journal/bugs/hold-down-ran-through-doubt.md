# A key that was learned through a cache in doubt counted as sure

**Found by:** the review of d138f83.

**How it showed.** A Knot behind a cache that was only observed late validated under a new key. Behind a cache that was
known to be mended a day before that observation, it failed. So less evidence gave a better verdict.

**Cause.** The client was `unknown` while its cache was, but its hold-down ran, and nothing remembered why.

**Fix.** `resolver/doubt.go` marks keys whose hold-down began or ended while a cache may have refused the client.
A set that only those verify is in doubt, until a whole hold-down has run on sure sightings.

**Tests.** `TestWithholdingEvidenceGivesNoBetterVerdict`, and `rules/hold-down-through-doubt` in `test/scenarios`.

**What was rejected.** Learning nothing during the doubt is simpler, but would make `unknown` of clients that fail either way.

**Cost.** One more date in a resolver's state.
