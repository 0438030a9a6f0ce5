# Timers ran by true time where programs keep dates

**Found by:** the review of d138f83.

**How it showed.** After five minutes with a clock ahead, real Unbounds, BINDs and PowerDNSes failed for weeks or missed
the new key, and the model had a go. A BIND whose clock was a little behind failed in the model, and not in the lab.

**Cause.** The wrong clock reached only the check of signatures. A key that BIND distrusted began a whole new hold-down.

**Fix.** The anchors go by the wrong clock until it is set. Setting it back puts probes and cached replies off
(`probes_follow_clock`, `cache_follows_clock`). A distrusted key is pending only until the date of its acceptance.

**Tests.** `clock-ahead-at-start` and `clock-a-little-behind` in `test/scenarios/testdata/departures`.

**What was guessed wrong.** One setting was planned for both timers. In the lab BIND 9.20 puts its probe off but recovers
from a bogus reply at once, where 9.18 does not. Knot, dnsmasq and systemd-resolved put nothing off.
The first fix looked at the cached set again when the clock was set. The fast scheduler does not keep that set, so
`TestSkippingChangesNothing` failed in cases 5014395 and 5018530. The fetch now looks ahead by the clock's error.

The wider lab then showed a missed failure that the fix had caused (`bind-23` of seed 7003, Debian 12). A probe with the
clock 200 days behind restarted a hold-down at that date, so it had run out by the next such start. The real probe got no
reply. Such a probe now never shortens a hold-down, which `clock-behind-at-start` shows.

**Cost.** None measured.
