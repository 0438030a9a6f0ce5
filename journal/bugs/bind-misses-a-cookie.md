# A BIND without TCP validated behind a dnsmasq that mixes cookies

**Found by:** the developer, in a run of the lab that was meant to be held out (`bind-45` of seed 36467, Debian 12).

**How it showed.** A BIND behind a dnsmasq without TCP, below a BIND and an Unbound, failed about half the time from the start.
On both releases it did so below a BIND and an Unbound or Knot, and never below two BINDs, below neither, or with TCP.

**Cause.** dnsmasq relays whichever reply comes first. BIND then logs "missing expected cookie" and asks again over TCP.
The model knew cookies only by their size.

**Fix.** A relay says whether it mixes replies with and without cookies. A client that has cookies and no TCP is `unknown` below it.

**Test.** `departures/missing-cookie` in `test/scenarios`.

**Cost.** None measured.
