# Larger replies made a captured cache opaque in the past

**Found by** a second look at [sites that change](../sites-that-arrive.md), which left it on the safe side.

**Cause.** Once any site sends over 1,452 bytes, a row from captures gets a candidate that loses fragments. A row holds for all phases. If it had no other candidate it became opaque, and an opaque cache makes its clients `unknown` throughout. So an amendment moved earlier digests.

| Option | Why not, or why |
|---|---|
| Take the fragments to be lost | It gives a `fails` that nothing shows. |
| An entry in `settings_before` | It needs a last date, which would count as a fact about the resolver. |
| Let clients meet the candidates of any opaque cache | It changes a stated rule, and multiplies every client. |
| Let them meet just these two, as the courses of a changed setting | One input of 330 still differed: a client of a cache that loses fragments is in doubt of a reply that is never sent. |
| **The same, and the second course counts only from the first large `max_reply`** | Chosen. Both parts existed for `settings_before`. |

The second candidate says `assumed: [path]`, so the files of `journal --inputs` mean the same. The clients are now `unknown` only while fragments matter, also where the replies were large from the start.

**Tests.** `TestClientsOfACapturedCacheAreInDoubtOnlyWhileItsFragmentsMatter` failed without the fix. `TestLargerRepliesLaterLeaveCapturedCachesAndTheirClientsAlone` passed 1,000 fresh inputs against a root without limits.

**What was left.** The bound on the load added up both cases in every phase. See [later-fragments-doubled-earlier-load.md](later-fragments-doubled-earlier-load.md).
