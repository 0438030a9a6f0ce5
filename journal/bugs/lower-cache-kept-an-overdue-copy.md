# A cache below a BIND or Unbound never kept a set past its expiry

**Found by:** the developer, in a held-out run of the lab (`dnsmasq-118` of seed 51200, Debian 12).

**How it showed.** The signer resumed four hours before its signatures ran out. A dnsmasq behind a Knot that does not validate, behind a BIND,
then failed for 19 hours, where the model said `validates`. It did so in all five repeats, and model 3 missed it too.

**Cause.** The model cut the TTL that the lower cache gets to what was left of the signatures. The hours of the failures show that a real BIND or Unbound
does not. With RFC 5011, a probe replaces its own copy in time, but the lower cache keeps the old one.

These trials on Debian 12 have the same fault, and mostly restart the middle cache six hours before the expiry. The client is a dnsmasq unless named.

| Top | Middle | Really |
|---|---|---|
| BIND | Knot, Unbound, PowerDNS or BIND that does not validate | Fails for 6 to 41 hours. So do Knot, PowerDNS and systemd-resolved, and BIND for an hour, but not Unbound. |
| BIND | BIND with fixed anchors | Fails for 41 hours. |
| BIND | Unbound with fixed anchors, any with RFC 5011, dnsmasq, or none | Validates. |
| Unbound | Unbound or Knot that does not validate | Fails for 18 hours in two trials of three. |
| Knot or PowerDNS | Unbound or Knot that does not validate | Validates. |

**Fix.** It is luck whether the lower cache fetched before that probe. So its clients are `unknown` from the expiry until its copy must have gone, unless their
`skew` covers that. The rule is in `internal/sim/resolver/overdue.go`. Only a set that expires within a TTL of being replaced sets it off.

**Tests.** `departures/lower-cache-keeps-an-overdue-copy` in `test/scenarios`, and `TestOverdueCopiesAreAsInThePlainScheduler`.

**What was guessed wrong.** That the scenario's restarts were needed.

**Limits.** An Unbound with fixed anchors counts as such a middle cache, by `keeps_expired_set`, although its one trial validated. The expiry is by the true time.
A copy that had gone by the plan's start restarts no hold-down. No RFC 5011 probe was seen to meet such a copy during a hold-down: that is taken from
[the failing Knot](failing-knot-hands-on-an-expired-set.md).

**Cost.** Of the 31 trials, the 16 missed failures are now `unknown`, and so are two that validated. Speed was not measured.
