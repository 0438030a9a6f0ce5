# The clients of an opaque cache failed because of a frozen site that it may never ask

Found by: a tester (clients and connectors). It was in d138f83.

**How it showed.** Behind a known cache that asks a sound site, they validated. With that cache made opaque they were not `unknown` but failed, of `signature-expired`, and the phase was a `no-go`.

**Cause.** The set that stands in for an opaque cache's came from the client's own home site.

**Fix.** It comes from the site whose signatures last longest, before the plan's start too.

**Test.** `TestAnOpaqueCacheIsNotTakenToAskAFrozenSite`.

**What failed.** Looking at the other sites only if the home is ever frozen would let a later freeze change an earlier phase.

**Cost.** Such a client's fetch reads every site. Within model 4.
