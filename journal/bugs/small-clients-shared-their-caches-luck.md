# A `go` rested on the hour of a cache, where many small clients share a date

**Found by** trying what [the fix for lucky sightings](go-rested-on-a-lucky-sighting.md) left open, on the real program.

**How it showed.** 400 PowerDNS clients of one cache get the new key 20 hours after the switch. Four seeds of eight were a `go`, since the cache's copy of the old set lasted that long, and four a `no-go`. So it was with BINDs that first start then.

**Cause.** No client is large enough to be replayed, the cache never fails, and its made-up pupils have no dates.

**Fix.** Eight real clients whose lives are not quiet are played below each large cache too, at 32 other hours for each retiming. If one newly fails, all its clients are played at that hour.

**Options.** For a `go` of 30,000 clients with installs, behind 60 caches that each exceed the margin:

| | Core-seconds |
|---|---|
| Without the fix | 0.22 |
| 256 hours, and witnesses for each phase | 9.8 |
| 32 hours, and one set of witnesses (chosen) | 1.07 |

Taking the sample in the pass that finds the largest would reach every shard, but that pass is also revised row by row.

**Not covered.** This is a sample. It may miss clients that are a small part of a cache's eventful ones, or that lie in none of 32 shards, and bad hours that are under a twentieth of all.

**Since.** [That was so, and the margin now chooses the sample](a-few-of-a-caches-clients-were-not-sampled.md).

**Test.** A case of `TestNoGoRestsOnTheHourAtWhichANewKeyIsSeen`.
