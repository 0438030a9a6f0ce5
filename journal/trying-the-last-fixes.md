# Trying the last fixes

Somebody who had written none of them tried [the last three fixes of sites and luck](trying-sites-and-luck-again.md), that page's leads, and the other late fixes. All was on the real program, unless a row says "in a test".

## What broke

| Fix or lead | Tried with | Result |
|---|---|---|
| [A cache's witnesses](bugs/a-few-of-a-caches-clients-were-not-sampled.md) | 43 inputs on eight seeds, with other changes than a switch | [A false `go`](bugs/witnesses-were-heard-only-after-a-takeover.md) in 22 |
| A resolver's home | 1,300 plans, each with the lagging site as nearly everybody's home and as nearly nobody's | [False `validates`](bugs/the-home-site-decided.md) of several kinds |
| [A retired site's bad data](bugs/a-retired-sites-bad-data-was-forgotten.md) | 493 plans in two spellings: a site replaced, retired or pinned to, a change that changes nothing, and two changes in a row | No failure was hidden. But in four, the lead about chains of caches was [a real gap](bugs/a-caches-memory-of-bad-data-was-forgotten.md). |
| [A forwarder's clients](bugs/a-forwarders-client-failed-anyway.md) | 240 plays that were cut short, in a test | [A false `fails`](bugs/a-forwarder-lacked-a-key-anyway.md) in eight |

All four are fixed. The lead about the home was right for another reason than it gave. The BINDs that did not fail in such a plan are `unknown`. They validated only if the site was slow, or froze after the roll.

Hearing witnesses in every phase took `halvard` from 114 to 132 core-seconds, and under a limit of 2% from 294 to 297. Those are single runs on a very crowded machine, with the same decisions and digests.

## What held

| Fix | Tried with |
|---|---|
| [Revised stakes](bugs/revised-stakes-forgot-clients-without-users.md) | 5,979 updates and retractions in a test, with ties, no users, chains, and 256 to 258 rows. All 3,667 that were revised equal a fresh count. |
| The same, as the gate sees it | 180 updates of a record on a cluster and in a data folder. The reports were equal, and 31 blamed a resolver's luck. |
| [A sample's figures](bugs/the-future-cut-a-samples-series.md) | 92 inputs of over 17,000 resolvers, each with three later changes. No earlier phase differed, and `needed` was never under that of `--play-all`. Before the fix, 8 of 12 of the restless kind differed. Eight more were given up after 100 s. |
| [A thin margin](bugs/a-thin-margin-outran-the-search-for-luck.md), at 5974cd07 | 450 inputs on eight seeds, with observations, earlier settings, installs and clocks near each change. None had both a `go` and a `no-go`. Before the fix, 10 of 12 of one kind had. This missed the four kinds that its author found afterwards. |
| [A survivor's volume](bugs/recovery-took-a-survivor-off-its-volume.md) | 40 folders that were recovered once or twice, with relative and chained links, and linked folders |
| [Another spelling of an id](bugs/respelled-id-lost-its-facts.md) | 60 amendments. An address in brackets, and a prefix with a host's bits, count as other ids. Every other spelling was refused. |

Not tried: trails, the fixes of the play, policy zones, BIND's pause, stolen keys in a gap, foreign tags and files of strays.

After the fixes above, 6,000 fresh cases skip time without a difference, and 60 equal the plain scheduler. The check of sizes in `findQuarrels` keeps a runner from passing over a set that is too large for it. It was added on reading, and 150 plays agreed with the plain scheduler without it too.

## Three tests that had been eased

| Test | What it had lost | Now |
|---|---|---|
| `TestAMovedDateAfterTheStormsCastsNobody` | With idle threads, a needed lottery could have been cast again unseen. | It runs both ways. Only lotteries that prove needless may be cast. |
| The tutorials' transcripts | Any line that began with a percentage was dropped. | Only the two forms of a line of progress are. |
| `TestSitesThatArriveOrChangeLeaveEarlierPhasesAlone` | A phase that ends at the first date kept only its digest. Its key must change, so the exception was right. | It keeps all of its report but the load, and its key too unless that date is new. 150 fresh cases pass. |
