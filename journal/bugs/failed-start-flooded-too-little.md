# The course of a failed start flooded too little

**Found by:** [reading](../trying-gaps.md). No run has been seen to turn on it.

**Cause.** Where a restart in a gap can fail by itself, one course is made to fail by losing every packet. It so flooded like a resolver without replies. But a Knot whose clock is wrong after a start rejects its replies, and sends five times as much. The lottery with the most load was then no bound.

**Fix.** That course sends the greater of the two. It adds load only in that lottery, so no record changes.

**Test.** `TestTheCourseOfAFailedStartFloodsNoLessThanOneThatRejectsItsReplies`, which compares the rates and plays nothing.
