# The fast path missed a slow clock's doubt that the plain scheduler had

Found by: the developer, in 4 of some 90,000 fresh cases. The fix for slow clocks had caused it.

**How it showed.** A resolver whose clock is a little slow was sure of a key where single steps left it in doubt.

**Cause.** A set that is too new for the clock may restart a hold-down, and that depends on the fastest site that the resolver may ask. A stand-in's behaviour always names a site, so it went by its home alone. What it learned was then used for slower members of its class.

**Fix.** The rule asks whether the route is pinned.

**Test.** `TestSkippingHeedsTheFastestSite`.

**Cost.** None that was measured.
