# A crowd of workers costs the journal little

**Problem.** With 1,000 workers on a busy machine, no leader of the journal lasted. Each worker asked all five replicas who is revoked: at its start, for each new link and every 30 s. That is five handshakes and five reads. Its wait for news pinged a replica once a second, and woke it four times.

**Profile.** With 200 workers, handshakes were only a tenth of all samples. Most went to waking and parking threads, about ten switches for each event. So the cure is fewer events, and not cheaper cryptography.

**Roofline.** A link needs one handshake, and the journal one read for all who ask at once.

**Choice** (35da99e7). A worker asks the coordinator that has just taken its link. That asks the replicas once for all who are waiting, with the hash of their nonces. The statements are signed as before, so the coordinator is no more trusted than it was. The replicas are asked directly if that fails, or takes a second. The wait for news leaves pinging to the server, every 5 s, so a frozen replica is noticed after 8 s instead of 3.

300 workers, five replicas and three coordinators on eight shared cores. These are single runs of all three changes together, and the last column has three workers:

| | Before | After | Without the crowd |
|---|--:|--:|--:|
| Replicas while idle, cores | 0.65 | 0.33 | 0.18 |
| Workers while idle, cores | 0.65 | 0.31 | |
| Replicas during the start, core-seconds | 6.6 | 4.1 | 1.2 |
| Replicas in 6 s after all coordinators are killed | 7.4 | 2.1 | 1.3 |
| Workers then | 15.9 | 9.3 | |
| Coordinators then | 4.2 | 3.3 | |

**A wrong guess.** The "after" build also left out the read with which each wait for news begins. `TestNoRouteAnswersFromADiskThatHasNotCaughtUp` demands it, so it is back. It is one read for each worker in 20 s, and was not measured again.

**Not built.** The statements could come with the link's own answer, which saves one handshake of two. But a dial that times out would then take its read with it.

**Tests.** `TestWorkersShareAReadThatBeganAfterTheyAsked`, `TestAWorkerTakesNoAnswerToAnEarlierPetition` and `TestAWorkerHearsTheListThroughItsCoordinatorAlone`.
