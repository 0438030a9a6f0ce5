# A shared cache's history overshot the budget before the guard saw it

Found by: the review of d138f83.

**How it showed.** A worker with 128 MiB held 230 before its run was stopped.

**Cause.** The guard sees what the last collection found. A long history's lists, and the decoded shares, are each
allocated in one piece that can be half the budget.

**Fix.** `memory.Allocate` announces such a piece, and waits until there is room or the work is interrupted.

**Test.** `TestALargePieceIsNotAllocatedWithoutRoom`.

**Cost.** One more pass over a history, to count its views.
