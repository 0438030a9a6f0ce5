# Clients of a cache that lacks the new key never got the set that had expired in it

**Found by:** the developer, in a held-out run of the lab (`powerdns-98` of seed 51200, Debian 12).

**How it showed.** The signer resumed with a new key four hours before its signatures ran out. An Unbound that lacked that key had just fetched the old set.
A PowerDNS behind it, which had both keys, failed for 18 hours where the model said `validates`. It did so in five of five repeats.

**Cause.** `keeps_expired_set` applied only if the cache could validate the next set. A real one does not ask for that set until the TTL ends, so it cannot matter.

**Fix.** It applies whether or not the next set validates, and so does the doubt behind a PowerDNS 5.2. In a reduced plan, with four kinds of client behind Unbound, BIND and PowerDNS 4.8,
seven of the twelve clients really failed, and the model had missed them all. Now it agrees on all twelve.

**Tests.** `departures/stale-cache-keeps-expired-set` in `test/scenarios`, and `TestExpiredSetsAreMetAsInThePlainScheduler` in `internal/sim/engine`.

**Limits.** The model's cache itself fails from the expiry, and a real one only when the TTL ends. Real BIND clients began to fail up to a day later than the model's.
The rule for PowerDNS 5.2 was not tried with a real one that lacks the key.

**Cost.** Until that TTL ends, such a cache's retries are computed one by one. Speed was not measured.
