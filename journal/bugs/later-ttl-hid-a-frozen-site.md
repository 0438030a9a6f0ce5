# A later TTL hid a frozen site

Found by: a tester of the play.

**How it showed.** Raising the TTL 50 days after the baseline turned that from a `no-go` into a `go`. Its clients had fast clocks, and a cache that might get a frozen site's set.

**Cause.** `choiceAmong` offered the frozen set only if its signatures ended within `World.spare`, the median margin of all the plan's sets.

**Fix.** The shortcut is gone. After the first freeze, the older set is always on offer.

**Test.** `TestTheFutureReachesNoPhaseThroughAResolver`.

**Cost.** After a freeze, clients weigh both sets even where the two give one result. The time was not measured.
