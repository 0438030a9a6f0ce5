# A resolver validated by the luck of its home

**Found by** rehearsing one plan twice on the real program, with a frozen or slow site as the home of 99.9% and of 0.1%. A resolver may ask either site, so none may validate in one run and fail in the other.

**How it showed.** 20 of 300 random plans with a frozen site had such a resolver, and 33 of 115 with a slow one.

| Who validated | Although | Cause |
|---|---|---|
| One whose home is behind | The other site had dropped the old ZSK, while data that needs it was still cached. That takes an overlap which `check` calls an error. | That was a rift only if the site had frozen before the roll. |
| One whose home is sound, or a client of its | The other site's set had just expired. With that copy, it would have failed in that second, or handed on an expired set. | Of two valid replies the model keeps that of the home, until its next fetch. |

**Fix.** A site is in a rift whenever it is behind at any time from a roll until it drops the old ZSK, for as long as its old data may be cached. And where a copy from a site that is behind may outlast its signatures, whoever could fail of that is `unknown` for one TTL. That is every client of a cache which may ask that site and another, and each resolver that would not go on to the other.

**Not built.** Keeping the older of two valid replies would change the timers of every resolver while sites differ, and so each shortcut.

**Not covered.** The two replies may have different TTLs, or the hours of two runs may have drifted apart. The home then still moves the hour of a later fetch, and a small resolver keeps the hour that it has drawn. That left 1 of those 300 plans, and 2 of the 115.

**Test.** `TestNoResolverValidatesByItsHome`.
