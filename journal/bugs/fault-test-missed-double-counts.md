# The fault test missed results that count twice

Found by: planted bugs.

**How it showed.** `TestEveryRound` and `TestThePlay` passed with a range that counts twice.

**Cause.** Kills and freezes seldom give a coordinator two results for one range. Where they do, the merge refuses them, and the next try succeeds.

**Fix.** Three stories stage it, and look for that refusal in the log: each result arrives twice, two workers hold one range, and workers that were given up are cast again. A deposed leader's seal now also arrives during its successor's play.

The second story missed its bug twice at first, because a range is cut anew when the pool doubles.

**Test.** `TestTheFaultTestCatchesEachBug` plants five double counts, two of them in a play, and drops the fence.

**Cost.** About a minute of one core.
