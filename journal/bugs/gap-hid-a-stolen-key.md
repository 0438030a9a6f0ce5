# A restart in a gap could bring a stolen key back unnoticed

Found by: holding random gaps against exact days of change under a plan with a theft. It showed in 5 of 3,000 histories.

**How it showed.** A BIND with fixed anchors drops a revoked key until its next start. Its gap began before the revocation and ended after the plan, so neither end restarted it in between. It counted as not exposed, and the run could be a `go`.

**Cause.** The courses of a gap bounded only the keys that a resolver may lack.

**Fix.** Until its keys are next observed, such a resolver and its clients may trust any key that had been newly published, withdrawn or revoked by the gap's end. Only a revocation that begins after the gap clears that.

**Wrong guess.** A first fix added only what a start restores, and closed those five. Then 7 of 8,000 fresh histories still showed it: a day in mid-gap can let a resolver, or its client, learn a stolen key that neither end does.

**Tests.** `TestARestartInAGapMayBringAStolenKeyBack`.
