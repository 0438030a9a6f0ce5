# A leader that saved nothing stayed in office

Found by: tests on real processes.

**How it showed.** No write was saved beside a caught-up majority, and `/healthz` said 200: once when a recovering replica made up the leader's majority, and once when only its large messages were lost.

**Cause.** Raft checks a leader's quorum by heartbeats, and a follower that hears them votes for nobody else.

**Fix.** Point 17 of the replicas' protocol. A first version began its count anew in each term. Seed 21475537058 of `TestSieges` showed that a peer which keeps restarting then keeps the leader in office.

**Test.** `TestALeaderThatCommitsNothingStepsDown`, `TestARecoveringReplicaKeepsNoLeaderInOffice`, `TestARestartingPeerKeepsNoLeaderInOffice`, `TestALeaderStaysWhileMostDisksAreFull`.

**Cost.** Below 1 Mbit/s, a large entry can cause elections until the leaders' patience has doubled enough.
