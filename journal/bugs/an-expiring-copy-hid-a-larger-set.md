# A copy that was about to expire hid a larger set

**Found by** running on 20 seeds the plans in which [the home still decided](../trying-the-last-fixes-again.md#what-is-left). This one had been put down to the hour of a fetch.

**How it showed.** A frozen site's set expires on day 13, and the other site's grows on day 11. A cache's client has a narrow path. On day 12 it validated on all 20 seeds if the frozen site was the cache's home, and failed on all 20 if not.

**Cause.** A cache that would notice the expiry offered no other set in the last TTL before it, so that its clients would not get an expired one. That also withheld the larger set.

**Fix.** It offers them all the same if their sizes differ, once a site may be well behind.

**Test.** `TestACacheOffersALargerSetBesideOneThatIsAboutToExpire`.
