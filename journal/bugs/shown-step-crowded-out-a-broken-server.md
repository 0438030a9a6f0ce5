# Servers that showed the next step crowded out a broken one

Found by: a black-box test of the clients.

**How it showed.** Between a ceremony and its step, six sound servers of a site filled the finding. A seventh served a broken zone, yet `revoke` needed no reason.

**Cause.** A look keeps its first 16 departures, and those that the next step explains counted among them.

**Fix.** Those come last.

**Test.** `TestServersThatShowTheStepCrowdOutNoBrokenOne`.

**Cost.** None.
