# A planner replaced a colleague's study, or resumed their cancelled run

Found by: tests of the journal on real processes, and a test of an earlier fix.

**How it showed.** A planner's empty study replaced an operator's. A planner's `rehearse` undid an operator's `cancel`.

**Cause.** `checkPlanner` passed every study. The earlier fix looked only at whether a registration moved the target, but one also wakes a run and adopts a sweep's.

**Fix.** A study needs the run's owner, like any other write. So does a registration that would change the run at all.

**Test.** `TestEveryWritePassesTheSameChecks`, `TestAPlannerChangesOnlyTheirOwnRehearsals`.

**Cost.** A planner's study of a colleague's run is printed, and not kept.
