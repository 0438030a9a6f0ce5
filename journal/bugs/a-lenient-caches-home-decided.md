# A client validated by the home of a cache that takes an expired set

**Found by** [trying](../trying-the-last-fixes-again.md) the fix for [the home site](the-home-site-decided.md), with TTLs of a few hours.

**How it showed.** A frozen or slow site's set expires, and an Unbound accepts it for a day more. With that site as its home, its clients failed for that day. With another home they were `unknown` for one TTL, and then validated. 3 of 360 random plans had such a client.

**Cause.** The doubt ended one TTL after the expiry, as if no cache could fetch the set later.

**Fix.** It ends one TTL after the last second in which the cache would take the set, by its program's tolerance and by its clock.

**A second gap in that rule.** A resolver that would go on to another site had no doubt, even if that site's set had just grown too large for its path. With the frozen home it failed at the expiry, and with the other it validated until its next fetch. 2 of 150 plans with narrow paths had one. It is now in doubt too.

**Tests.** `TestNoClientValidatesByTheHomeOfACacheThatTakesAnExpiredSet`, and a case of `TestNoResolverValidatesByItsHome`.
