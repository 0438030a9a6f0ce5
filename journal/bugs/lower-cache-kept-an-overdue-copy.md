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
`skew` covers that. The rule is in `internal/sim/resolver/stray.go`. Only a set that expires within a TTL of being replaced sets it off.

**Tests.** `departures/lower-cache-keeps-an-overdue-copy` in `test/scenarios`, and `TestOverdueCopiesAreAsInThePlainScheduler`.

**What was guessed wrong.** That the scenario's restarts were needed.

**Limits.** An Unbound with fixed anchors counts as such a middle cache, by `keeps_expired_set`, although its one trial validated.
A copy that had gone by the plan's start restarts no hold-down. No RFC 5011 probe was seen to meet such a copy during a hold-down: that is taken from
[the failing Knot](failing-knot-hands-on-an-expired-set.md).

**Cost.** Of the 31 trials, the 16 missed failures are now `unknown`, and so are two that validated. Speed was not measured.

## What that fix got wrong

A tester of the fix found three things. None of its code was released, but d138f83 misses both failures too.

- **A top with fixed anchors that restarts.** It hands the expired set on by itself, so it gave no whole TTL. But a restart replaces its copy just as a probe does, and real clients of the lower cache failed for 40 hours.
  Now it gives the whole TTL if it last started within a TTL of such a set's replacement. One that has not keeps its sure verdicts. That doubt lasts until its next start, so it also covers later such sets.
- **A lower cache with a slow clock.** A Knot or PowerDNS cuts the TTL at the expiry by its own clock, and clients failed for the six hours that it was behind. Now any cache keeps such a copy for its lag, by offset and drift.
- **Forwarders that nobody asks** each had two events for every such set, and each event read all of them. That took 70 to 340 times the processor time.
  Now a cache only states how long it may keep a copy, its clients work out when, and they search a sorted list. The tester's case takes 0.24 s instead of 12, where the control takes 0.12.

**Tests.** `departures/overdue-copy-after-a-restart-or-by-a-slow-clock` in `test/scenarios`, `TestOverdueCopiesCostNothingWhereNobodyGetsThem` and `TestSkippingPastOverdueCopiesChangesNothing`.

**What was guessed wrong.** The clients first took over the timer that the caches had. An edge of the automaton keeps that timer when a cache's service changes, so one case in some hundreds differed from the plain scheduler. They now use `reviewAt`.
The drift was first taken at the plan's end, and the bounds were left out of plans without such a set. Either would have let later steps reach an earlier phase.

**Cost.** Lags are rounded up to a power of two, so that caches with alike clocks look the same to the automaton. That doubt can last twice as long as the lag.
20,000 clients of 200 lower caches took 0.37 processor seconds instead of 0.30 under a healthy plan, 0.65 instead of 0.46 with one late signer, and 2.2 instead of 1.7 with such a set in each cycle.
Those are single runs on a busy machine, with the same counts of verdicts.
