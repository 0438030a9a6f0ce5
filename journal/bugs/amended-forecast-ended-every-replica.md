# An amendment of a forecast's branch ended every replica for good

Found by: a tester (core).

**How it showed.** A branch that was named like the forecast of a step was still waiting at its own gate. It was amended to a plan with fewer steps than its parent had saved. Every replica panicked, and did so again at each start, since the command was in the log. If d138f83 had taken that amendment, `amend --new-model` of the parent did the same.

**Cause.** The rule that remembers a forecast's setbacks cut the branch's phases at the parent's number of steps. It was new in log format 4, so no release has this bug.

**Fix.** A branch has no setbacks past its end. The command is not refused, so a journal that already holds it opens again.

**Test.** `TestAForecastMayBeAmendedToEndBeforeItsStep`, in both formats.

**Cost.** None.
