# Pages crashed without users, miscounted past their end, and scrolled sideways

Found by: the review of d138f83.

**How it showed.** The record and the overview failed where only a cache without users fails. A page past the end said "500 to 500 of 500". An owner's name of 150 letters widened the list of resolvers.

**Cause.** The banner took the first of no causes. The pager clamped both its numbers. Two columns could not break a word.

**Fix.** The banner then goes by resolvers, the pager says that it is past the end, and the columns break anywhere.

**Tests.** `internal/console/edges_test.go`.

**Cost.** None.
