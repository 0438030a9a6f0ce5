# A fast clock validated by the luck of its cache's timer

**Found by:** the lab, as `resolved-123` of seed 110802 on Debian 13.

**How it showed.** A real systemd-resolved failed for three hours of a phase in which the model's validated. On 20 of 40 other seeds the model's failed too.

**Cause.** Its clock rejects a replaced set 11 hours after the next is signed. Whether its cache still has that set hangs on the hour of the cache's refresh, which the model draws once for all its clients.

**Fix.** That time is a lapse, like the one in which a slow clock rejects a new set (`resolver/lapse.go`). It lasts as long as the caches can hand on the set: a probe interval, or the TTL that the topmost one allows. Failures are drawn as before.

**What was rejected.** At first every cache brought the doubt. That made a client `unknown` whose cache had restarted an hour after the signing, and so cannot have the old set. A dated start now ends the doubt, as it fixes the cache's timer for every other rule. Having each cache offer the replaced set was not built: it would turn every drawn age of a copy into doubt.

**Test.** `TestNoFastClockGetsAGoByTheLuckOfACachesTimer`. Of the 10,849 recorded phases of both held-out runs, only that one changes its verdict.
