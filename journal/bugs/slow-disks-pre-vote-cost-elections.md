# A slow disk's pre-vote cost elections

Found by: timing 30 failovers in a row at 200 ms, with 1% loss and one slow disk of five, and then logging every vote.

**How it showed.** Most took 2 s, but some 4 s, and one 8 s and five terms. The earlier guess was repeated loss.

**Cause.** A pre-vote needs no write, so the slow disk gave one at once. With it, a replica stood although one of the three quick ones had a longer log, or was standing too. It then needed the slow disk's vote, which came after its own patience had ended. The same could happen again in each term.

**Fix** (b5db4baf, a17ccd08). A slow disk's pre-vote counts only once the quick ones have had an election by themselves. A replica that is refused for its log lets the refuser stand, who does so at once. Votes and acknowledgements take both connections to a peer. A proposal goes to the new leader as soon as its log is known to lack it, which saves a follower a round trip.

| Build, on a machine with three times as many busy threads as cores | Over 3 s | Worst |
|---|--:|--:|
| Before | 4 of 30 | 4.05 s |
| Both connections | 1 of 30, and 5 of 90 | 8.02 s |
| The rest, but the pre-vote held back for only a round trip | 1 of 90 | 4.38 s |
| The fix | 1 of 12 | 3.08 s |
| With a new leader's first entries on both connections too | 1 of 90 | 3.06 s |

The last gained nothing that could be told from chance, and was dropped. Its failover of 3.06 s had a clean election, and then three lost packets in a row of exchanges. Standing 0.2 s sooner split 2 of 600 scripted elections, and was dropped too.

**What is left.** About one failover in a hundred still takes just over 3 s. The relays charge each lost packet TCP's timer, 0.4 s. A real connection with packets behind the lost one recovers sooner. [Two more causes](../schedules-at-a-distance.md#where-a-failovers-time-goes) were found later.

**Tests.** `TestASlowDisksPreVoteCostsNoElection`, of whose 30 seeds 8 fail without the fix, and `TestDistantFailoversUnderLoss`.
