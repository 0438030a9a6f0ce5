# `sensitivity` called two assumptions minor on which a `go` rested

Found by: reading the screening of a large population. A test then showed it with 6,000 resolvers.

**How it showed.** Half of each of two fleets restarts in one minute, which the site just bears. Either share alone ends the `go`. Both were listed as minor.

**Cause.** Weak assumptions were tried for their load all together. One share was written as those who restart and the other as those who do not, so one factor moved them opposite ways.

**Fix.** If a `go` has a capacity to keep within, every assumption is rehearsed on everybody. That is two whole rehearsals for each, so about 90 in place of 22 for the 42 of the example. Those for which every site has room [are now spared](../sensitivity.md#what-a-go-with-a-capacity-costs). A run that is no `go` keeps the joint test: a miss there costs a place in the ranking, and reassures nobody.

Varying the set in further patterns of directions would separate any two for about ten more rehearsals, but not any three. It was not built.

**Test.** `TestNoGoHidesTwoLoadsThatCancelOut`.
