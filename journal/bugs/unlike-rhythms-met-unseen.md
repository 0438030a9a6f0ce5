# `needed` missed the meeting of unlike periods, of turns of a cycle, and of a throng with a steady load

Found by: a tester (review), for cycles of whole days; the developer, who built the other inputs from the gaps that [the bound on throngs](throngs-fell-under-every-floor.md) had left.

**How it showed.** A site with just its `needed` was a `go` that was not played. The fleets come in threes, so the solver follows none of them.

| Input | Needed | Offered |
|---|--:|--:|
| Restarts every 28 to 34 days, which meet in their second turn | 302 | 1,260 |
| 50 caps on the TTL that are not whole minutes | 16 | 150 |
| 50 such gaps between restarts, or their echoes | 13 | 150 |
| A throng of 180 beside 150 steady fetches a second | 310 | 337 |

**Cause.** Only periods of whole minutes were added up. A cycle that moves the beat counted at its first turn's beat, together with cycles of other gaps. And a throng was dropped if it was no more than the site's whole steady load, although it comes on top of that.

**Fix.** Throngs are counted by *rhythm* (`overload/throng.go`). A stated gap that moves the beat makes a rhythm of its own, which counts twice, since two turns are under way at once. Each rhythm that is not in whole minutes adds its largest beat, however small, less its mean. A throng is dropped only if chance explains it among those of its own rhythm.

**Test.** `TestNeededAllowsForTheMeetingOf`, and `TestNeededDoesNotAddUpGapsThatWereDrawn` for the healthy twin.

**What was rejected.** Following every restart to its true beat is exact, but its cost grows with the number of days. Adding up drawn gaps too would have a fleet need as much as it has members, so the census now says which gaps were drawn. Those are left to the room for chance, even if their range is only a few seconds wide.

**Cost.** Summed over its sites, one phase of `rsa-to-ecdsa` needs 10% more, and no phase of six other examples over 1% more. A fleet in step whose stated gap moves its beat needs up to twice its size.
