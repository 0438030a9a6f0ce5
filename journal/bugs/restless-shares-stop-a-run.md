# A legal plan whose shares change very often stopped for good

Found by: the review of d138f83.

**How it showed.** Hourly restarts overloaded 64 small sites. The run was computed twice, and then stopped with advice to resume it, which could never work.

**Cause.** The solver gave up when its shares passed 16 million numbers. Each leg of a long plan had that bound to itself.

**Fix.** Past the bound, the `recorder` keeps one row for each window of time, which serves the same load in all. Outages, sizes and phases keep their seconds. A leg has a bound of 2 million. The bound counts only what came before, so no phase depends on a later one.

**Test.** `TestSharesThatChangeTooOftenAreBlurredButKeepOutagesAndPhases`.

**Cost.** Such records are rougher, and like all under overload are marked as not confirmed. The solver still follows every second, so such a plan is slow.
