# Probes through PowerDNS 5.2 never got a set that had expired in it

**Found by:** the developer, in a run of the lab that was meant to be held out (`bind-56` of seed 64019, Debian 13).

**How it showed.** The signer resumed four hours before its signatures ran out. A BIND behind an Unbound behind PowerDNS 5.2 failed for
six hours. So did a BIND directly behind it, and a Knot or dnsmasq behind that Unbound for 17. Behind PowerDNS 4.8 none did.

**Cause.** Presumably its packet cache repeats the old reply to a probe until the TTL ends. The model had that only for bad signatures.

**Fix.** Clients that follow RFC 5011 are `unknown` for that time, and so are theirs. It hangs on whether a probe came in the last hours.

**Test.** `departures/cache-keeps-expired-set` in `test/scenarios`.

**What was guessed wrong.** That it hands the set to everybody, as BIND does. Clients with fixed anchors validated, in all six programs.
The first fix also doubted an Unbound whose tolerance covers the expiry, which made a healthy run `undecided`.

**Cost.** None measured.
