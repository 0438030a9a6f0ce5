# A moved replica called only the founders

Found by: tests on real processes.

**How it showed.** A replacement at a new address never caught up, once the founders had been replaced.

**Cause.** An empty disk has the founders' roster, so no present replica heard the new address.

**Fix.** Until its log has caught up with its cluster file, a replica also greets those in that file.

**Test.** `TestAnEmptyReplicaCallsThoseInItsClusterFile`.
