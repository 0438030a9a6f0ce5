# The try after a rejected reply took no capacity, and loss never combined with drops

Found by: the review of d138f83.

**How it showed.** 100,000 BINDs validated through a site that could serve 72% of them, while their own was frozen. And where a fifth of all replies were lost at a site that was a little short, 1.0% failed for a true 3.1%. Both were a `go`, when played too.

**Cause.** `askAnySite` takes the best reply without asking for it. `Resolver.try` lets loss take all tries or none, and the play gave the others every try.

**Fix.** In the play a try whose reply is rejected goes on from site to site, and competes where it ends (`lottery.passRejected`). While the sites' sets differ, each site's `needed` has everybody's fetches (`allowForDiscord`). Tries that loss took are missing from a fetch, and after a drop each further one draws loss too (`wire.conclude`).

**Test.** `TestTheTryAfterARejectedReplyTakesCapacity`, `TestAFetchFailsIfEachTryIsEitherLostOrDropped`, `TestNeededAllowsFor`.

**What failed.** The solver first worked out by itself when the sites differ, and left out the first hour of a freeze. Random input 201786 then needed 484 for 727. It now takes the resolvers' own times. Input 2063 showed that the play sent a flood's turns at other sites over TCP by the size of the reply at home.

**Cost.** `needed` is high during a long freeze, even if nobody rejects the old set. The shares still lack both kinds of try, so such records are marked as not confirmed.
