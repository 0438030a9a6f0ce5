# `sensitivity` looked for a turn on one side only

Found by: the review of d138f83.

**How it showed.** It said "no turn even at 99.973%" of a share that is a `no-go` at 94%.

**Cause.** It chose the side by the least margin, which was the baseline's on both, and a tie went up. It followed nothing that left the worst minute alone, such as a share of unknown resolvers. It also gave up where the farthest value was one that a population may not have.

**Fix.** It goes by the margins of all phases, and follows whatever moves them. The worst minute breaks a tie, and the other side is tried if the first shows no turn. From a value that is refused, it falls back up to three times.

**Tests.** `TestATurnIsFoundOnTheSideThatNoMarginShows` and `TestATurnIsFoundWhereNobodyFails`.

**Cost.** One more rehearsal for each assumption that is followed and has no turn.
