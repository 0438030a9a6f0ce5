# `sensitivity` called the one assumption that turns a `go` minor

**Found by** a tester of the core, on the real program with 2 million resolvers.

**How it showed.** Nine fleets failed briefly within a grace, and a tenth for good. Twice the odds of the tenth made the plan a `no-go`. The study listed it as minor, and showed no turn.

**Cause.** The screen of a large population kept the eight assumptions that move the worst minute most. That minute may lie in a grace, and counts nobody who is unknown. No change was held against the margin.

**Fix.** The screen also keeps each assumption that moves half a phase's margin: in the users who fail or are unknown, in the margin itself or in the worst minute. For a run that is no `go`, it must do so in every phase that is none.

**Test.** `TestNoAssumptionThatMayTurnTheDecisionIsMinor`.

**Cost.** Two more whole rehearsals for each such assumption, so a `go` with a thin margin takes longer to study.
