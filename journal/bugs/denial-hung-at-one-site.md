# A denial hung at one site without TCP

**Found by:** `rollcall lab`, on a scenario made by hand.

**How it showed.** With one of two sites silent over TCP, BIND 9.18 gave SERVFAIL for a third of the time, and Knot for some hours. The run was a `go`.

**Cause.** A denial failed only if no site had TCP.

**Fix.** The setting `waits_for_tcp` makes a program `unknown` while any of its sites lacks it. We first took Unbound to be spared, but Unbound 1.17 went silent in 4 of 12 trials, and dnsmasq 2.90 in both where that site was its first. PowerDNS and systemd-resolved never did in 22. Scenarios on the knife edges then showed the same for the key set.

**Test.** `TestADenialMayHangAtOneSiteWithoutTCP`, `TestAKeySetMayHangAtOneSiteWithoutTCP`.

**Cost.** Such programs have an event at each edge of an outage of TCP.
