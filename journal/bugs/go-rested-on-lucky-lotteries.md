# A go rested on 16 lucky lotteries

**Found by:** a reading of the admitted limits, and a case for each.

**How it showed.** A flooded site failed one of two ISPs in about one lottery of ten. Seven seeds of 60 were a `go`.

**Cause.** Replays of the largest resolvers only chose how many lotteries were held, and 16 miss such a chance once in five times.

**Fix.** The replays of `engine/hours.go` meet the play's shares, and are made wherever a query was dropped. Bad luck that must strike several resolvers at once is still left to the lotteries.

**Test.** `TestNoGoRestsOnALargeResolversLuckWithDrops`.

**Cost.** Up to 1,024 replays under overload, of each resolver that is larger than the margin.
