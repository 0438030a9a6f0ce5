# `owners` did not add up a third cause over several phases

Found by: the developer, while fixing [the blame on a phase's first cause](owners-blame-first-cause.md).

**How it showed.** In one phase a resolver has a wrong clock for ten days, lacks the key for eight, and meets bad signatures for seven. In the next it meets them for seven more. `owners` blamed the clock, and `explain` the signatures.

**Cause.** A record had room for two causes. The time of any others in that phase counted for the longer of them.

**Fix.** A record lists every later cause with its time (`verdict.LaterCauses`), so `owners` weighs the same figures as `explain`.

**Test.** `TestAThirdCauseAddsUpOverPhases`.

**What was tried.** No rule for folding causes into two can be right for a sum over phases. An array with a time for every cause would make a record four times as large, and replaying each failing resolver would repeat much of the rehearsal for each ranking.

**Cost.** A record takes 48 bytes of memory in place of 32. A stored one grows only if it has several causes. The digests of such phases change, within model 4.
