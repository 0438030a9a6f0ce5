# `amend` refused the plans of `remedy` and `size` before a real rollover's first step

**Found by:** a tester (advice).

**How it showed.** The `amend` that `remedy` printed was refused, since the new plan changed "sites".

**Cause.** With no step saved, the search rewrote a site's own capacity, and did not check its plans as amendments. But `amend` fixes those capacities from the start. The test that follows advice drew no such rollover.

**Fix.** In every real rollover, capacity comes as a dated change, and each plan is checked as an amendment. The console's What if does not follow this rule yet.

**Test.** `TestASizeAmendsARolloverBeforeItsFirstStep`. `TestFollowingAnOptionOrASizeGivesAGo` now draws such rollovers.

**Cost.** Such a rollover gains capacity only from its second day, and gains no `tcp_connections`.
