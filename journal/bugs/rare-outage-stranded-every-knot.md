# A rare outage stranded every Knot

**Found by:** a reading of the admitted limits, and a case for each.

**How it showed.** All Knots without TCP failed in the baseline, behind caches that are off for ten minutes in eight years.

**Cause.** The prelude took a cache's last outage, however long ago that was.

**Fix.** One from over six years before the start leaves the client `unknown`.

**Test.** `TestAnOutageOfLongAgoOnlyMayHaveStrandedAClient`.

**Cost.** None.
