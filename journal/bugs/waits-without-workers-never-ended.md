# Commands waited for ever when no worker was up

Found by: the review of d138f83.

**How it showed.** `rehearse`, `step` and `sweep` never ended without `--timeout`.

**Cause.** A wait without a patience had no limit at all.

**Fix.** Such a wait ends with exit code 4 once nobody has been found computing for 30 s. A coordinator that solves or
plays says so in its status, and that counts as progress without any worker.

**Test.** `TestAWaitEndsOnceNobodyHasComputedForLong`.

**Cost.** A script that means to outwait an outage must give `--timeout`.
