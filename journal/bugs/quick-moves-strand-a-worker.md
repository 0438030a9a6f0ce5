# Moves in quick succession stranded a worker

Found by: a test of recovery on real processes.

**How it shows.** Two of three replicas and the only coordinator are moved, three seconds apart. A running worker never finds them. It needs its folder again.

**Cause.** A worker learns of moves every 30 seconds, from a majority of replicas at the addresses that it knows, or through a coordinator. It now reaches neither.

**Fix.** Once a voter's listed address has failed, a worker also asks where another replica says that it has moved to. It still believes only a majority. It also no longer gives a hearing up before each listed replica has answered, since the dead addresses fail first.

[A warrant](recovery-had-no-warrant.md) could not do this, since moves raise no version that it could name. Asking at every address that a replica names was rejected: a thief with the revoked keys of a majority would then need only one listed address. Now the others must have failed too, and every other member already trusts as much to a relay.

**Test.** `TestAWorkerFindsAMovedMajorityThroughTheReplicaThatStayed`.
