# Three quick removals stranded a client that was at work

Found by: `TestNoWriteWaitsForAChange`, on two cores.

**How it showed.** One write waited 30 s and failed: "no majority of the journal's 6 replicas agrees on who is revoked".

**Cause.** A member reads the roster every second, and needs a majority of the replicas that it knows. Three of six were removed within 0.8 s.

**Fix.** `cluster remove` returns only after the two seconds within which every member at work has read the roster, as `cluster revoke` does. Taking half for a majority was rejected, since the removed keys here were just half.

**Test.** The same.

**Cost.** Two seconds for each removal.
