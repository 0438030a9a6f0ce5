# Clients of a Knot that cannot validate never got a set that had expired in it

**Found by:** the developer, in a held-out run of the lab (`resolved-156` of seed 24611, Debian 12).

**How it showed.** The signer resumed four hours before its signatures ran out. A systemd-resolved 252 behind a Knot that lacked the signing
key then logged `signature-expired` and failed for an hour, where the model said `validates`. It did so in all nine repeats, with three builds.

**Cause.** The model had a failing Knot hand on its latest reply. In Knot 5.6.0, a query that disables checking skips validation
(`lib/layer/validate.c`), so its answer is cached for the whole TTL, whatever its signatures say, and later such queries get it (`lib/cache/peek.c`).
A set that validates always overwrites that copy, and one that does not is left out (`lib/cache/api.c`, `entry_list.c`). So in a failing Knot only the TTL ends it.

These are reduced from `internal/lab/testdata/failing-knot`, with fixed anchors in the client. Hours count from the expiry, or from the end of the fault.

| Change | Really |
|---|---|
| The signer resumes 2 hours early, and the cache restarts at four different hours | In two, systemd-resolved, Knot and PowerDNS fail until hour 5 or 7, and in one BIND too. In two, none fails. |
| It resumes 26 hours early, or the TTL is 3 hours | None fails. |
| It resumes a day late | All but Unbound fail for 7 hours after that. |
| Bad signatures for a day | All five fail for 7 hours after them, but for an hour at most if the Knot has the key. |
| A Knot 5.7 has the key, and relays for a cache that lacks it | PowerDNS fails until hour 13 or 16 in 2 of 4 trials below BIND, and in none of 12 below Unbound or PowerDNS. |

**Fix.** `keeps_unchecked_copy`. When the copy was fetched is luck. So while such a cache fails or only relays, clients that disable checking are
`unknown` for a TTL after a site replaces a set with bad signatures, and for the part of that time in which a replaced set has expired.
Further caches pass that on. A client whose `skew` covers the expiry is spared, which is why Unbound escaped.

**Tests.** `TestAFailingKnotHandsOnAnExpiredSet` in `internal/lab`, and `departures/failing-knot-keeps-a-copy` and `relaying-knot-keeps-a-copy` in `test/scenarios`.

**What was guessed wrong.** That the scenario's second cache, a dnsmasq that fell silent in the same hours, played a part. That one of the cache's probes ended the failure.
That BIND escapes: it was lucky.

**Limits.** A copy that had gone by the plan's start restarts no hold-down.
The rule does not ask when the Knot began to fail, or whether its own cache shortens the TTL, so it can doubt too much. Behind one that relays, the doubt can be a day longer at either end.

**Cost.** Of the 2,040 kept trials of seeds 45307 and 93251, one fewer agrees in every phase, two more count as lucky, and none is missed.
The nine repeats are no longer missed. Speed was not measured. A plan in which no set is unsound or nearly expires adds only an empty loop.

## A client whose clock is ahead

**Found by:** the developer, who tried a limit of that fix in the lab.

**How it showed.** No fault is needed. With signatures of 21 days that are renewed every 10, four PowerDNS 4.8 were 10 days and 20 hours ahead, each behind a Knot 5.6 that lacked the key.
Two failed for three hours after a renewal, where the model's validated.

**Cause.** The Knot judged its copy's expiry by the true time.

**Fix.** It also says for how long it may keep any replaced set. A client whose clock is far enough ahead works out when that has expired for it (`weighCopiesByOwnClock`), and is `unknown` until it has gone. All four now are.

**Tests.** `departures/clock-ahead-of-a-kept-copy` in `test/scenarios`, and `TestExpiredSetsAreMetAsInThePlainScheduler`.

**What was rejected.** Having the Knot note each replaced set would give every failing one two more events in each signing cycle, even if it has no clients.

**Cost.** Within model 4. No stand-in plays such a client while its Knot fails.
