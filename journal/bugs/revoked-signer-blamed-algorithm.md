# Revoking the only signer was blamed on the algorithm

**Found by:** the review of d138f83.

**How it showed.** Everybody failed of `unsupported-algorithm`, and was told to upgrade, although all keys were RSASHA256.

**Cause.** `Resolver.diagnose` took an empty set of signers for signers that the program cannot verify.

**Fix.** A set that only revoked keys sign has the cause `bad-signatures`, and blame for a later key passes over it.
While there, a key that BIND had never stored got the cause `missed-sightings`. It had been `short-overlap` however long the overlap was.

**Tests.** `only-signer-revoked` and `dated-image-is-not-stored` in `test/scenarios/testdata/rules`.

**Cost.** None.
