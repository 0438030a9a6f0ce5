# Harmless amendments stall the gate

Found by: a tester of the gate.

**How it showed.** After eight harmless amendments, with 3,960 generated resolvers and five seeds, `step` and `report` took minutes.

**Cause.** [The search for earlier help](help-hidden-by-other-amendments.md) rehearsed and played each of 38 omissions under three plans and on five seeds.

**Fix.** Those trials have two budgets: one for rehearsing everybody, and a smaller one for playing overload. The present plan and the first seed come first, and among the plays those in which the most fail. A first attempt left the seeds unbounded, and a report still took 15 s.

**Test.** `TestHarmlessAmendmentsDoNotMultiplyThePlays` and `TestHarmlessAmendmentsHideNoneThatAvertsAStorm`.

**Cost.** Beyond the budgets, the gate misses help that shows only in overload, or a generated group's that shows only on a further seed or under an earlier plan.

**Left open.** Each earlier plan is still played on each seed with the present population.
