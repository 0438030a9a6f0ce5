# The client of an opaque cache failed of bad signatures that it might never meet

**Found by:** a tester (the model's fixes).

**How it showed.** After two hours of bad signatures, a client validated behind either of two candidates, but failed behind the opaque cache that had just those. The step was a `no-go`.

**Cause.** The root's newest set stood in for the cache's, as if that never held one.

**Fix.** The last sound set stands in until its TTL has run out, so the client is `unknown` until then and fails afterwards.

**Test.** `TestBadSignaturesFailAnOpaqueCachesClientOnlyOnceTheyOutlastTheTTL`.

**Cost.** Within model 4. A fault that is shorter than the TTL leaves such clients `undecided`.
