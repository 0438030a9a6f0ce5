# Moves in quick succession strand a worker

Found by: a test of recovery on real processes. **Still open.**

**How it shows.** Two of three replicas and the only coordinator are moved, three seconds apart. A running worker never finds them. It needs its folder again.

**Cause.** A worker learns of moves every 30 seconds, from a majority of replicas at the addresses that it knows, or through a coordinator. It now reaches neither.

**What was tried.** [A warrant](recovery-had-no-warrant.md) mends this if a recovery follows the moves. Moves alone raise no version that a warrant could name. It would take a new rule: that workers ask at the addresses which one replica tells of, or that replicas relay for them. Both widen what a stolen key can do, and neither was built.

**Test.** `TestAWorkerFindsAMovedMajorityThroughTheReplicaThatStayed` is expected to fail.
