# A late heartbeat split the election

Found by: `TestADistantLeaderLasts`, after [false alarms](false-alarm-split-the-next-election.md) had been mended. One failover of twelve took 4.3 s and two terms. As in an earlier one of 4.6 s, a follower had heard the lost leader again after it had given up on it. The votes were not logged, so the cause was found in a script of that.

**Cause.** That follower stays loyal for another 0.7 s, and the bare majority cannot do without it. Of the other two, one had let the other stand first, but only for an exchange. It stood again just as the third began to answer, and both got its pre-vote.

**Fix.** Whoever gives way also waits out such a loyalty. A deaf rival can so cost 0.5 s more, once. Nothing changes on a near network.

| Scripted failovers that took two terms | Before | After |
|---|--:|--:|
| The last heartbeat is 0.4 to 1.25 s late for one follower | 14 of 216 | 1 |
| Only that follower gets it, and half the time an entry too | 53 of 432 | 26 |

1,000 scripted failovers under loss keep their median of 1.75 s and their 99th percentile of 2.3 s. The worst went from 2.6 to 2.8 s. A wait that is longer by another round trip gained nothing, nor did holding the slow disk's pre-vote back for longer.

**What is left.** 24 of those 26 have an entry that is at least 1 s late. It probably arrives between the follower's pre-vote and its vote, which it must then refuse. Dropping the old leader's entries while giving way might mend that, and was not tried.

**Test.** `TestALateHeartbeatCostsNoElection`, of whose 54 seeds 3 fail without the fix.
