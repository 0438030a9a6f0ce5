# A go rested on the hour of one fetch

**Found by:** a reading of the admitted limits, and a case for each.

**How it showed.** One PowerDNS had all the users, and the key set had bad signatures for eight hours. Eight seeds of twelve were a `go`.

**Cause.** The hour of a fetch is drawn, and only some races were listed as `timing`.

**Fix.** `engine/hours.go` replays each of the 256 largest resolvers with up to 1,024 other sets of draws, and judges the phase again with what more they fail. A cache counts with its clients' users, once a replay of those has confirmed that. Without that replay, a stale cache spoiled a `go` although its clients set the CD bit. Making everybody `unknown` during a fault was rejected, since the counts of small resolvers are right.

The replays leave out single restarts, since the lab showed that those do not fix the hour of a real probe. That alone left a cache `undecided` through an outage just after its restart, so failures before the first probe do not count. The test is statistical: it finds a chance of 2% about 99 times in 100. It is left out while the root is sound and unhurried, because finding the largest takes a pass over the population.

**Test.** `TestNoGoRestsOnTheHourOfOneResolversFetch`.

**Cost.** For a `go` under such a root, that pass, and 256 replays of each resolver that is larger than the margin.
