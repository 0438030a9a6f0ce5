# A repair was sure behind an opaque cache

**Found by:** a reading of the admitted limits, and a case for each.

**How it showed.** Clients with `repair_after` validated in a phase in which they fail behind one of the candidates.

**Cause.** Their doubt ended with the cache's, although its errors could have kept the owner's timer from running.

**Fix.** `resolver/late_repair.go` keeps the doubt until the whole time has run without it.

**Test.** `TestARepairBehindAnOpaqueCacheIsInDoubt`.

**Cost.** None.
