# A `go` rested on a cache's hour, where only a few of its clients share a date

**Found by** trying what [the fix for small clients](small-clients-shared-their-caches-luck.md) said that it did not cover.

**How it showed.** 10 of a cache's 500 clients get the new key 20 hours after the switch, and the others on a harmless day. Under a limit of 1%, twelve seeds gave eight `go` and three `no-go`.

**Cause.** Eight made-up pupils and eight real clients chose the hours at which all were played. That number had nothing to do with the limit. After eight hours that proved harmless, the search also gave up.

**Fix.** The margin chooses the witnesses: 32 for each margin's worth of users, drawn by their users from all shards in one pass. A client with a 32nd of the margin is always one. At each of 256 hours for each retiming, a fresh one in 32 is played, and counts fourfold. If that breaks a limit, four in 32 are played, and then all, who count one and a half times unless each stands only for itself. Pupils, and this search's pass over all clients, are gone. Each phase goes by its own margin.

It is still a sample, but with a known error. A part that just breaks a limit is found at about three in five of its bad hours, so bad hours of 2% are missed about once in twenty for each retiming, and 5% once in 2,000. Those figures are computed, not measured.

**Not built.**

- Every client at every hour needs no sample, but costs 768 rehearsals of them.
- Every client at the cache's earliest and latest hour alone would miss a client that needs two things at once, such as a late new key and an early switch.
- Doubt for whoever has a date near a change of keys would count every drawn outage against the margin.

**Random inputs.** 56 to 200 of 5,000 clients had a random life, behind one cache or two, on twelve seeds. Of 126 such inputs, 16 had both a `go` and a `no-go`. None has now. Four that were a `go` on all twelve no longer are. Three of those are a `no-go` on 14% of 300 seeds. The fourth is on none, and is now `undecided` on five seeds of twelve. The hour there fails 2 to 30 users where 50 may, and the estimate reaches that. With a fifth of the clients, who all stand for themselves, it is a `go`.

**Cost,** in core-seconds, one run each on a crowded machine. Every report is the same.

| 30,000 clients with installs, behind | Before | After |
|---|---|---|
| 60 caches with outages | 6.6 | 3.4 |
| 60 caches without | 1.2 | 2.0 |
| One cache | 0.25 | 0.6 |
| 60 caches, under an excepted fault of the root | 69 | 6.4 |
| Two million resolvers under a limit of 2% | 172 | 165 |

The last but one gains since the root without the excepted faults, and the twin's player, are no longer made for each replay. Of what is left in the first, 44% plays the caches themselves at their other hours, and 25% is their own luck. So the 0.2 of before any such check is out of reach without fewer hours.

**Not covered.** The work was bounded by seeking no part with under a 1,024th of all users. [That gave a false `go` of its own](a-thin-margin-outran-the-search-for-luck.md).

**Test.** `TestNoGoRestsOnTheLuckOfAFewOfACachesClients`.
