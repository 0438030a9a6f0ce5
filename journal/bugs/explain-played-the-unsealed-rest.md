# `explain` played the rest of a cancelled run

Found by: tests of computing under faults.

**How it showed.** It gave no answer for over ten minutes, although the phases that it needed were sealed.

**Cause.** For one phase's shares, the coordinator wanted those of all.

**Fix.** It looks on its disk for that phase first.

**Test.** `TestKeptSharesAreServedWithoutTheOtherPhases`.

**Cost.** None. A coordinator that lacks them still rehearses the whole plan.
