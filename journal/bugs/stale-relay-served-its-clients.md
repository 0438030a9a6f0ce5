# A dnsmasq with a stale ZSK served its clients

**Found by:** a tester, who gave the case of a second cache with a stale ZSK other programs.

**How it showed.** A dnsmasq failed for 40 hours after a hasty ZSK roll, and all its clients validated. Real Knot, dnsmasq and systemd-resolved clients failed as long as it did. The three programs that set the CD bit validated.

**Cause.** A cache's stale key set reached its clients only by their holding the same set. A dnsmasq relays the root's, but checks the zone's data by its own copy.

**Fix.** Every cache says to whom it refuses the zone's data, and a cache below it passes that on. In 300 random populations, the clients without the CD bit of 8 failing caches validated. In the first 200 of those, none now does.

**Test.** The scenario `relay-with-a-stale-zsk`.
