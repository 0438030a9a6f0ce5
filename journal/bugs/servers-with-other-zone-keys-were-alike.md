# Sites that differed in their zone-signing keys counted as alike

**Found by:** the review of d138f83.

**How it showed.** With one site frozen across a roll, resolvers that may ask either validated, and failed for days in the lab.
Those that keep to the frozen site failed, and validated in the lab.

**Cause.** Every resolver had the zone data of the fastest site, and the zone keys of its home site or first cache.

**Fix.** `resolver/zone.go` gives a frozen or slow site its own data. Each cache says from which sites it draws. A resolver that
may draw on a site in a rift and on another is `unknown`, since the outcome is luck.

**Test.** `frozen-across-a-zsk-roll` and `slow-across-a-zsk-roll` in `test/scenarios`.

**What was guessed wrong.** The first draft asked whether a site is frozen when the roll reaches it. A later freeze could
then have changed an earlier phase, so it asks at the moment when the fastest site has the roll.

**Cost.** None in a plan without such a site.
