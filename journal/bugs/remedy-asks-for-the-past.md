# `remedy` asked for something in the past

Found by: the review of d138f83.

**How it showed.** It set deadlines before saved signals, and before a saved step when asked about a seed's run. It added capacity from the very second of a saved step, and so undid a storm that was over.

**Cause.** Its present left out the signals. A seed's run has no saved steps of its own. Capacity and moved steps went by the present second, where asks went by whole days.

**Fix.** The latest saved signals count, even where an older finding is the one that stands, and `amend` refuses a mend before their day. A seed's run is [read as far along as its run](seed-run-disagrees-with-its-run.md). Capacity comes from the next midnight, and the option says so.

**Tests.** `internal/study/remedy/past_test.go`.

**What else was tried.** Signals do not move the date after which an install counts as a promise. That would have let saved signals open the gate.

**Cost.** None.
