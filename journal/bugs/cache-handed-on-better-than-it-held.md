# A shared cache handed on more than the real one can

**Found by:** the review of d138f83.

**How it showed.** Clients validated in the model and gave SERVFAIL in the lab: behind a BIND or Unbound whose set had
expired, a cache with old zone data, a dnsmasq without TCP, a systemd-resolved, and a BIND whose cookie made the reply too large.

**Cause.** A cache's `Service` had only the key set that the cache itself validated with, at the root's size.

**Fix.** It now has what the cache holds and can carry: `keeps_expired_set`, old zone data, `relays_transport` and
`cookie_bytes`. Clients of a systemd-resolved are `unknown` (`erratic_as_cache`).

**Tests.** `cache-keeps-expired-set`, `old-zone-data-in-cache` and `what-a-cache-can-carry` in `test/scenarios`.

**What was guessed wrong.** A cookie has 28 bytes, and that is the limit in BIND 9.20: 1,204 bytes pass and 1,205 do not.
In 9.18, 1,202 pass and 1,203 do not, so it counts 30. The first rule for dnsmasq was too narrow in three ways, which
the lab showed with its rare chances raised: it relays cookies, a Knot with TCP is stranded behind it, and a client that
forwards first turns to the root.

**Cost.** The rules play each event of a client that is limited in one of the last two ways. No stand-in does.
