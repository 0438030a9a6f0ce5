# A play overtook its own stop

**Found by** a run of CI on a crowded machine: `TestALeaderThatRunsOutOfMemoryPlaysAgainWithLess` saw three plays for two. It changed no answer.

**Cause.** A leader sends a play's stop without waiting. A play that is begun again at once, as when it is cramped, has the same key. So the stop could come second and end it, which cost a further cast. With the stop delayed by up to 60 ms, 11 runs of 12 failed.

**Fix.** Each attempt at a play has a number, and a stop ends only its own. A cramped attempt replaces one that is not. At first a play waited up to a second for the answer to its stop, which a slower one outlasted.

**Not taken.** Waiting for every stop would have a frozen conductor of a mere guess hold up the report.

**Test.** `TestTheStopOfAnEarlierAttemptEndsNoPlay`.

**Cost.** None.
