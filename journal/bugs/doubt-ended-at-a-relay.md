# A client behind a relaying cache validated, although an opaque cache stood above

**Found by:** the developer, while running the test of withheld evidence on 3,000 fresh cases.

**How it showed.** A Knot was refused by a BIND that lacked the key, and relayed that one's set to an Unbound. The BIND's own cache was in doubt.
The Unbound validated, and failed once that cache's past was known.

**Cause.** A resolver passed doubt on only while its caches served it, and one that only relays is not served.

**Fix.** It passes doubt on while it relays too.

**Test.** `TestDoubtPassesThroughACacheThatOnlyRelays`.

**Cost.** None.
