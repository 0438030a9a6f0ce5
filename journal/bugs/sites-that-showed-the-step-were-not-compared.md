# Sites that showed the next step were not held to each other

Found by: a black-box test of the clients.

**How it showed.** With keys given by shape, two sites revoked different keys. Both counted as only showing `revoke`, which then needed no reason.

**Cause.** Only replies that fit the saved steps were compared with each other.

**Fix.** A reply that fits the next step is compared too, with its keys named as that step has them.

**Test.** `TestSitesThatShowTheNextStepAreHeldToEachOther`.

**Cost.** None.
