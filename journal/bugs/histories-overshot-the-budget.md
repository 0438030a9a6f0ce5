# A shared cache's history overshot the budget before the guard saw it

Found by: the review of d138f83.

**How it showed.** A worker with 128 MiB held 230 before its run was stopped.

**Cause.** The guard sees what the last collection found. A long history's lists, and the decoded shares, are each
allocated in one piece that can be half the budget.

**Fix.** `memory.Allocate` announces such a piece, and waits until there is room or the work is interrupted.

The census's list of changes and the solver's rows grew in the same way, and took a command without a cluster to 496 and
416 MiB of 256. They are announced too. At first a refused piece was asked for again with each row, and each time cost a
collection, so that the solver took minutes to stop. Interrupted work is now refused at once.

**Test.** `TestALargePieceIsNotAllocatedWithoutRoom`, `TestACountThatWasRefusedRoomSaysSo`.

**Cost.** One more pass over a history, to count its views.
