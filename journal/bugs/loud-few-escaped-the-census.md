# A few loud resolvers escaped the census

**Found by:** a reading of the admitted limits, and a case for each.

**How it showed.** Four seeds in 200 were a `go` that `--play-all` made a `no-go`.

**Cause.** The margin allows one query a second for each resolver of a grain, but a flood was sampled more densely only from four.

**Fix.** A flood is sampled in proportion to its rate, rounded up. The bound is still statistical.

**Test.** `TestNoFloodIsSampledMoreThinlyThanTheMarginAllows`.

**Cost.** Up to four times as many loud resolvers are sampled.
