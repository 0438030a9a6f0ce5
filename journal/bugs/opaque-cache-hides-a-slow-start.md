# An opaque cache hides the slow start of a cache below it

Found by: random lives with evidence withheld (case 911261).

**How it shows.** A Knot with `forward_first` asks a PowerDNS that loses fragments and lacks the new key, and that asks a systemd-resolved. The Knot is `unknown` for under a minute after the PowerDNS comes back from being offline. If the top cache is opaque, with candidates or without, the Knot validates throughout.

**Cause.** `cacheOf` takes an opaque cache to truncate where that is kindest to its client. So the PowerDNS gets the set over TCP and rejects it at once, and the Knot asks the root. Below the systemd-resolved it first waits for fragments, and the Knot inherits its doubt meanwhile. If the PowerDNS has the key, or no TCP, the doubt is kept.

**What failed.** Taking an opaque cache never to truncate mends the case. But a sound resolver that loses fragments then `fails` below any opaque cache, where the truth is open (`TestAnOpaqueCacheMayTruncateWhatWouldBeFragmented`).

A flag for a cache that may wait for an opaque cache's fragments mended it too, but only for that input.

**Fix.** A resolver that has gone to the root because a cache refuses it keeps that cache's doubt. The refusal is itself a guess, so the cache might as well be slow, or hand on something else. A cache that is down passes on no doubt.

**Test.** `TestAnOpaqueCacheKeepsTheDoubtOfASlowStartBelowIt`.
