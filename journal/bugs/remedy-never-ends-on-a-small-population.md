# `remedy` gave nothing for a small population with overload

**Found by** a trial as a new user, on the README's example at a fiftieth of its size, with capacities to match.

**It showed** as 82 processor minutes without an answer or a line of progress. `--timeout` gave no partial result, and blamed a cluster although none was in use.

**Cause.** The search was limited by resolvers rehearsed, and only within one pull of a lever.

- 40,000 resolvers got 150 trials a pull, where two million get 14. A lever had up to ten rounds of pulls, each other seed that had failed multiplied every later trial, and the whole was done again with plays. In 750 processor seconds it was still polishing single owners for seeds that it would go on to fail.
- A small rehearsal is not a cheap one. A pass takes about 2 processor seconds at 40,000 and 20 at two million, since the checks of luck do not shrink. The play's budget is 20 million events at any size, and a small `go` stands in 15 or 16 lotteries.
- Each new seed's unmended run was played in full, only to read who fails without overload.
- With 6 TCP queries a second at one site, no choice of owners holds on nine of ten seeds. Only a mixture does, and that came last and began from nothing.

**Fix.** Each lever has a purse of simulated work, and a search that is stopped returns what it has. See [a budget for searches](../search-budget.md).

**Wrong guess:** that the 16 lotteries were the cause. The search never got as far as playing a `go`.

**Tests.** `TestASmallPurseEndsInAGenerousOption`, `TestAStoppedSearchGivesItsBestTryAndCallsNothingUntestedAGo`, `TestAStoppedSizeIsAGo`, `TestAnAnswerThatOnlyOverloadUndoesGetsCapacity`.
