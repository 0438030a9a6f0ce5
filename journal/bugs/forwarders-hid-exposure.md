# Forwarders that do not validate hid their cache's exposure

Found by: a tester who moved users from a cache to its clients on the real program (core-forwarders-hide-exposure).

**How it showed.** Half of all users depended on a cache that trusts the stolen key for good. With `except: [validation-off]` the plan was a `go` with nobody exposed.

**Cause.** Exposure went by a resolver's own anchors alone.

**Fix.** A forwarder that does not enforce validation may be exposed by whatever its caches may be, through any number of tiers.

**Test.** `TestWhoeverMayStillTrustAStolenKeyCounts`.

**Cost.** After a theft, each thread plays such a cache once more.
