# A baseline had one key and two loads

Found by: `TestNoPhaseOfAStormDependsOnALaterOne` with `-resolvers 17000`, seed 7.

**How it showed.** A site was offered 9,667 queries, and 9,673 if the plan ended with the baseline. The plain scheduler differed too.

**Cause.** Resolvers begin again in the second before a run's first date, and their fetches of that second are not sent. Whether a phase ends at that date depends on the next step, which was not in its key.

**Fix.** The key says whether the phase ends there. That second still lacks its fetches.

**Test.** `TestTheFirstChangeLeavesNoKeyWithTwoLoads`.

**Cost.** That phase is computed again if the next step becomes the first change, or ceases to be.
