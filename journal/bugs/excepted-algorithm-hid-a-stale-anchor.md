# An excepted algorithm hid a stale anchor

**Found by:** a tester, with random pairs of runs. The second of each had one more fault, whose cause both excepted.

**How it showed.** Boxes with only the old key were a `no-go`. If they could not verify the new key's algorithm either, and `unsupported-algorithm` was excepted, they were a `go`. So it was with `too-many-anchors`.

**Cause.** The twin kept its program's profile, and so had the same fault.

**Fix.** With those causes excepted, the twin's program verifies every algorithm, or takes any number of anchors.

**Test.** `TestNoExceptedLimitOfAProgramHidesALackOfTheKey`.

**Cost.** None that could be measured with 300,000 resolvers, of which two thirds lack the algorithm. The twins of one profile share its copy, and so their class.

**Still open.** A resolver that lacks the key keeps that cause while its site drops every query. If the lack is excepted, its users then do not count under `overload`, though those of the site's other resolvers do. Giving the twin every key would make a phase depend on keys that only later steps publish, and would not help one that was observed. That was not built. `TestAnExceptedLackOfTheKeyHidesNoOverload` is expected to fail.
