# A resolver validated by the luck of its home

**Found by** rehearsing one plan twice on the real program, with a frozen or slow site as the home of 99.9% and of 0.1%. A resolver may ask either site, so none may validate in one run and fail in the other.

**How it showed.** 20 of 300 random plans with a frozen site had such a resolver, and 33 of 115 with a slow one. The last four rows below showed only after the first two were fixed, or with clocks and narrow paths.

**Cause.** Of two valid replies the model keeps that of the home. Several rules then went by that copy alone.

| A resolver validated, although | Fix |
|---|---|
| The other site had dropped the old ZSK, while data that needs it was cached. Or that site's copy, with a longer TTL, would have outlasted its ZSK. Either takes an overlap which `check` calls an error. | A site is in a rift if it is behind at any time from a roll until it drops the old ZSK. So is any whose copy, served while the sites differ, can outlast its ZSK. |
| The other site's set had just expired, in truth or by its own clock. With that copy it would have failed in that second, or handed on an expired set. | Whoever could fail of that is `unknown` until no such copy is left. That is every client of a cache which may ask both sites, and each resolver that would not go on to the other. |
| The other site's set was too large for its path. | It gets that set, as it gets the least `max_reply` of any site. |
| Its cache might hold that set, which differed only in its ZSKs. With `forward_first` it did so even if the keys differed. | Once a site may be well behind, a cache offers every set, and its client gets the one that is too large. |
| Its cache might hold a bad set that a dnsmasq had passed on. It forgot that once the root served others. | It may hold that until its own copy expires. |

A root whose sites are never frozen, and at most an hour apart, is affected only by the last fix, and by a hasty roll or signatures that run out just as its keys change.

**Not built.** Always keeping the worst valid reply would be one rule. But no reply is the worst: one expires sooner, and another has the longer TTL or lacks a ZSK. It would also move timers that every shortcut relies on.

**What stays.** The home's copy still sets the hour of the next fetch, and a small resolver keeps the hour that it has drawn. Three plans in 1,300 differed so: a fetch met a hasty roll, a hold-down began a day later, and a failure lasted for another TTL. [An hour that an expiry sets](the-home-set-the-hour.md) is not drawn, and is now in doubt.

**Two scenarios changed.** The second fix put three clients in doubt that validated in the lab, each for the phase of the expiry. `any-site-is-expired` and `leaked-set-restarts-hold-down` now expect that. To see whether the rule could be narrower, both plans ran without it, with 40 pairs of each kind, three TTLs and either home.

- A dnsmasq behind a BIND failed in all 240 cases with the frozen home, and in none with the other. We had guessed that BIND never keeps a set beyond its RRSIGs, but [it hands on one that expired in its cache](../choosing-upstreams.md). So that doubt is right, and the scenario's `validates` went by the home.
- An Unbound behind an Unbound validated in all 480, so that doubt is needless. It stays, since equal tolerance is not enough to lift it. A cache with fixed anchors or without the key keeps the set for longer, and clocks, further caches and `forward_first` matter too.

**Tests.** `TestNoResolverValidatesByItsHome` and `TestNoResolverValidatesByItsHomesShorterTTL`.
