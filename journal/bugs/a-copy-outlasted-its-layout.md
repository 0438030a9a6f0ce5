# A change of the sites hid what a frozen one had left behind

**Found by** trying [the fix for forgotten layouts](a-layout-forgot-the-one-before.md) on the real program, with two spellings of one root. In one a frozen site thaws, and in the other it is left at that second.

**How it showed.**

- Resolvers were pinned to a new site, and asked a frozen one until that arrived. They all validated, where a thaw failed hundreds of them with `stale-zsk`. So did those of a site whose long `propagation` was cut during a ZSK roll.
- Clients of a plain cache validated if a frozen site was retired 32 days before the switch. Had that cache fetched just before, most Knots and BINDs would have failed for good.

**Causes.** A resolver works out when its set stops fitting the zone's data as it fetches that set, and so by the sites of that time. Only a retirement raised a doubt. And only a thaw counted as a new key's late arrival.

**Fix.** Any change of the sites leaves everybody in doubt for the copies of a site that is in a rift. Any change also counts as an arrival. The rule for retired sites is gone. It had put everybody in doubt even where no ZSK rolled, so that retiring a site with two hours of delay cost a `go`.

**Failed attempts.**

- Working that time out again at the change panicked: the fast path does not keep which set a resolver holds.
- Comparing what each pair of sites had served was longer, and missed the first case, since a new site has the past of the one that it mirrors.

**Tests.** `TestACopyOutlastsAChangeThatBringsNewDataSooner`, `TestAHoldDownMayBeginATTLAfterASiteIsRetired`, and a case of `TestWhatARetiredSiteServedLingers`.
