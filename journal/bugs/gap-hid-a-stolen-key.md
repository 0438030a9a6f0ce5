# A restart in a gap could bring a stolen key back unnoticed

Found by: holding random gaps against exact days of change under a plan with a theft. It showed in 5 of 3,000 histories.

**How it showed.** A BIND with fixed anchors drops a revoked key until its next start. Its gap began before the revocation and ended after the plan, so neither end restarted it in between. It counted as not exposed, and the run could be a `go`.

**Cause.** The courses of a gap bounded only the keys that a resolver may lack.

**Fix.** Within a gap it may trust whatever a start restores, like one that is off. And the course that stands for a failed start now validates, so that it keeps the keys whose revocation it misses.

**Tests.** `TestARestartInAGapMayBringAStolenKeyBack`.
