# A play overtook its own stop

**Found by** a run of CI on a crowded machine: `TestALeaderThatRunsOutOfMemoryPlaysAgainWithLess` saw three plays for two. It changed no answer.

**Cause.** A leader sends a play's stop without waiting. A play that is begun again at once, as when it is cramped, has the same key. So the stop could come second and end it, which cost a further cast. With the stop delayed by up to 60 ms, 11 runs of 12 failed.

**Fix.** A play waits for the answer to a stop of its key at the same conductor, for at most a second.

**Not taken.** Waiting for every stop would have a frozen conductor of a mere guess hold up the report.

**Test.** The same test now delays that answer, and fails if the play is begun before it.

**Cost.** One round trip, only for such a play. A stop that takes over a second can still cost a cast.
