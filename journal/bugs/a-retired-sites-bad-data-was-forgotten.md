# Two more things outlasted a layout

**Found by** trying [the fix for a frozen site's copies](a-copy-outlasted-its-layout.md) on the real program. The root was again spelled twice, with a thaw and with a change at that second. New were chains of caches, revocations and changes of the TTL.

**How it showed.**

- A site froze while the zone's data had bad signatures. After a thaw a PowerDNS failed for an hour, and no client of a plain cache validated for two days. If the site was retired instead, all validated at once.
- A site froze with the next ZSK in its set, and resolvers moved to a new one. Those with a copy from before that ZSK validated, where a thaw failed them for half a day. This needs an overlap that is shorter than the TTL, which `check` calls an error.

**Causes.** Bad data lingered only for the sites that a resolver may ask now. And only the frozen set itself was held against the data that the site kept back.

**Fix.** A retired site's bad data leaves a resolver in doubt for its `bogus_ttl`, and behind a cache for the data's TTL more. Each set whose copies may last at a change leaves everybody in doubt, if its site holds back data that it cannot verify.

**Not fixed.** Each is one more thing that `World.succeed` must know of, and no rule says that the list is whole. Doubting everybody for two TTLs after any change near a freeze would be one, and was not tried.

**Tests.** `TestARetiredSitesBadDataLingersAsAThawedOnesDoes` and `TestACopyFromBeforeAFreezeOutlastsItsLayout`.
