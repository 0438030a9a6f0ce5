# A day with only foreign tags was passed over

Found by: a lead from reading the code.

**How it showed.** A bank signalled only a key that the plan lacks, on a day without other signals. No lag was saved (foreign-tag-day-is-dropped).

**Cause.** A day without shares to compare made no finding, and its lacks went with it.

**Fix.** Such a day makes a finding if its lacks are a lag.

**Test.** `TestTheGateFindsEachLag`.
