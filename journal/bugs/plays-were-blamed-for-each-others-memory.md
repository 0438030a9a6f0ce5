# Plays that fit one by one stopped each other

Found by: tests of computing under faults.

**How it showed.** `--seeds 1..8` stopped for memory on a worker on which each seed fits.

**Cause.** A troupe stays on its worker between cues, but was in the guard's line only during one. So the play with a cue was blamed for the others.

**Fix.** `Guard.Hold` keeps a play's place for its whole life, and drops its troupes when it must give way. All workers order plays by their leader's clock, so that two cannot wait for each other. That alone still failed: a heap profile showed that an interrupted cue kept its troupes while it waited. It now drops them first.

**Test.** `TestNobodyIsBlamedForWhatAnotherHoldsBetweenItsCalls`.

**Cost.** None.
