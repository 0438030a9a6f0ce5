# The importer missed or mistook the forwarder of the root

Found by: the review of d138f83.

**How it showed.** A forward zone before BIND's hint zone, and a PowerDNS list with spaces, gave no upstream. A replaced list gave a stale one. A forwarder on another port, or on a VPN link, was taken for a sound cache. A cache without TCP or signatures, or a `server` statement without EDNS, did no harm.

**Cause.** Forwarders were bare addresses, only one root zone was kept, and a cache's limits counted only for itself.

**Fix.** Listeners and forwarders have ports. Lists, zones and links follow each program's rules. A cache without TCP gives its clients a candidate without, and one without signatures leaves them unknown. A first resolver that is not on port 53 or 853 has `assumed: upstream`.

**Test.** `TestHosts` on `places.txtar` and `settings.txtar`, and `TestAPartOfThePathThatDidNotComeIsMarked`.

**Cost.** A host named after its address no longer stands for ports on which it does not listen.

**A tester of the fix found** that a cache's limits were forgotten if the user named it, or if a relay stood between. They now follow the row's final `upstream`, through every relay. `TestACachesLimitsReachItsClientsHoweverTheyAreLinked` shows it.

**A tester of the fix found** that a cache's limits were still forgotten if `upstream` named its group. Each imported member of a named group now counts, in a draw too. The same test shows it. The cost is that one such member puts all the group's clients in doubt.

A cache's limits have since [moved into its own row](cache-limits-were-forgotten-across-imports.md).
