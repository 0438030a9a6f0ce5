# A damaged endorsement stopped the cluster

Found by: a black-box test of a fix.

**How it showed.** With an empty file among the old endorsements, `rotate` exited 0, and no node accepted another afterwards.

**Cause.** The files went into every chain unread.

**Fix.** Each is verified. A damaged one counts as missing.

**Test.** `TestADamagedEndorsementGoesIntoNoChain`.

**Cost.** None.
