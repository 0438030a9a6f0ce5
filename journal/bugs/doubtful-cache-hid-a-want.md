# A cache in doubt hid the want of a key

**Found by:** the property that less evidence gives no better verdict.

**How it showed.** A client with `repair_after` validated two days before its owner repaired it, once its cache was known only by a later observation.

**Cause.** A cache that lacks the key hands on the bad set of a frozen site, and the owner's time does not run meanwhile. Only caches that may give no set at all put a repair in doubt.

**Fix.** Any cache in doubt does, and so does any offer of an unsound set.

**Test.** `TestARepairBehindACacheThatIsYetToBeObservedIsInDoubt`.

**Cost.** Such a client is `unknown` for `repair_after` beyond the doubt, even where the cache did no harm, as in `TestNoOwnerRepairsSoonerBehindACacheInDoubt`.
