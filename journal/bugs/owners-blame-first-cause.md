# `owners` put a whole phase's failure down to its first cause

Found by: the review of d138f83.

**How it showed.** Five minutes of a wrong clock, and then two months without the key, gave the letter "Set its clock". If the clock was a cache's, the wrong owner was charged.

**Cause.** A record had only the cause of its first failure.

**Fix.** A record also has its later causes, and the time that each takes. The ranking, the search for the cache at fault and `remedy` weigh them all.

**Tests.** `TestABriefFirstCauseIsNotBlamedForALongOne`, `TestTwoLaterCausesDoNotOutweighALongerFirst`.

**What else was tried.** Replaying each failing resolver, as `explain` does, would be exact for any number of causes, but would repeat much of the rehearsal for each ranking. At first a third cause in one phase counted with the second, so that two short ones outweighed a longer first. Counting it with the longer of the two [was wrong too](third-cause-is-not-added-up.md).

**Cost.** A few bytes for each record with several causes in a phase. The digests of such phases change, within model 4.
