# A mild lottery hid a large resolver's odds

**Found by:** a test for a lead.

**How it showed.** 301 resolvers restarted in one second, and about one in thirty lost its whole fetch. One had most of the users, and two seeds in twelve were a `go`.

**Cause.** The replay left out that resolver's restart. With the restart, one seed was still a `go`: its lottery had been mild, and the replays met only its shares.

**Fix.** Each further lottery replays the largest too, and their counts are added up.

**Test.** `TestNoGoRestsOnALargeResolversLuckInTheBurstOfItsRestart`.

**Cost.** Up to 2,048 replays for each further lottery.
