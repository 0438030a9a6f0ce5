# PowerDNS 5.2 recovered from a clock that was ahead behind any cache

**Found by:** the developer, in a held-out run of the lab (`powerdns-14` of seed 61301, Debian 13).

**How it showed.** It started behind a dnsmasq with its clock 30 days ahead for 20 minutes. The model failed it for an hour, and the real one failed for 30 days. It repeats.

**Cause.** `forwarder_retries_expired` came from [one scenario](false-alarms-of-the-lab.md), and held for every forwarder. These trials on Debian 13 have one such start. PowerDNS 4.8 failed for 30 days behind all of the six chains that were tried.

| Its caches | PowerDNS 5.2 really |
|---|---|
| Unbound, BIND, Knot or PowerDNS, even one that fetched the set in that second | Recovers once its clock is set. |
| A dnsmasq below a BIND, or a BIND below a dnsmasq | Recovers once its clock is set. |
| A dnsmasq that asks the root, validating or not, or another below one or two of those | Fails for 30 days. |
| A BIND and such a dnsmasq, in either order | Fails for 30 days. |

So it fares as if it asked the root whenever it gets the root's own reply. Presumably the AA bit makes the difference, which was not traced.

**Fix.** The setting does not apply if any of its caches may relay the root's reply.

**Test.** `departures/clock-ahead-behind-a-dnsmasq` in `test/scenarios`.

**What was guessed wrong.** That the whole TTL might do it. Behind an Unbound that started in the same second, it recovers.

**Limits.** Such a dnsmasq counts even if it is down and another cache answers, which errs towards `fails`.

**Cost.** None measured.
