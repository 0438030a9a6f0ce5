# Distant replicas kept forgetting their leader

Found by: three idle replicas behind relays with a round trip of 550 ms. It shows in 2c2f673d.

**How it showed.** The followers logged 34 changes of leader in 5 s, `/healthz` answered 503 meanwhile, and a small rehearsal did not end.

**Cause.** Each lane had one post in flight, so heartbeats arrived once a round trip, and a follower forgets its leader after 500 ms. A client's probe also gave up after 400 ms, so sound replicas passed for frozen.

**Fix.** Messages are streamed, and waits grow with the measured round trip. See [the decision](../distant-replicas.md).

**Tests.** `TestMessagesDoNotWaitForReceipts`, `TestDistantReplicasReplaceTheirLeaderInOneElection`, and `TestDistantReplicas` in both the simulation and the fault test.
