# The check of luck walked every path through the caches

**Found by** the shared case `cache-tiers-hang-short-play`, in the first whole run of the cases since the witnesses were chosen by the margin.

**How it showed.** With 20 tiers of four caches that each forward to all four above, `rehearse` did not end and outgrew its memory. It did not end at 21e56846 either.

**Cause.** `anyOnTheWay` went up every path from a resolver, and there are 4^19. Two other walks had been cured of that, and this one was written later.

**Fix.** It visits each cache once. The case now takes 1.5 s. Nobody else has tried the fix.

**The same mistake elsewhere.** `stakesOfCaches` goes tier by tier, so it is quick. But it counts a client once for each path, which by its code overflows beyond about 30 such tiers. That was not tried.

**Test.** `TestTheCheckOfLuckVisitsEachCacheOnce`.
