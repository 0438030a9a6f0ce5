# `owners` does not add up a third cause over several phases

Found by: the developer, while fixing [the blame on a phase's first cause](owners-blame-first-cause.md). **Still open.**

**How it shows.** In one phase a resolver has a wrong clock for ten days, lacks the key for eight, and meets bad signatures for seven. In the next it meets them for seven more. `owners` blames the clock. Verdicts, counts and decisions are right, and so is `explain`.

**Cause.** A record has room for two causes. The time of any others in that phase counts for the longer of them.

**What was tried.** That rule names the right cause for one phase, but cannot keep the third for a sum over phases. A time for every cause would make each record and verdict block larger. Replaying each failing resolver would repeat much of the rehearsal for each ranking.

**Test.** `TestAThirdCauseAddsUpOverPhases` shows it, and fails once it is fixed.
