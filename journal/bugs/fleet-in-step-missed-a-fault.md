# A fleet in step missed a fault

Found by: a tester who gave a fleet an install date on the real program (fleet-in-step-misses-fault).

**How it showed.** A thousand small PowerDNS with one install date missed six hours of bad signatures seven months later, on every seed. Without the install, 24% failed.

**Cause.** A dated start fixes the hour of each later fetch in the model. Only resolvers above the margin were freed from that.

**Fix.** A `go` must also stand with everybody's timers hastened, each by its own amount. The report then has `in_step`.

**Test.** `TestAGoStandsIfTheTimersOfAFleetDrift`.

**Cost.** About 20 ms for a `go` with a margin of 1%, and at most two more plays of everybody under a thin one.
