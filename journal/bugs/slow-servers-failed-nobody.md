# Slow and silent servers failed nobody who does not wait

**Found by:** the review of d138f83.

**How it showed.** In the lab, PowerDNS gave errors behind a cache with one dead upstream, and with nine of thirteen sites
out. A Knot without TCP was stranded behind a cache that tried a site which was out. The model had all of them validate.

**Cause.** A second try always found a server in service, and only a root site could make a cache slow, for PowerDNS alone.

**Fix.** A cache says when it may be slow for either reason. PowerDNS is `unknown` meanwhile, and so it is while three
sites are out. A Knot without TCP is `unknown` from then on. All three outcomes are luck.

**Guessed wrong.** That it takes four sites, which is its number of tries. In a held-out run (`powerdns-118` of seed 72400, Debian 12) it failed for an hour with three of four out, and again in one of 28 repeats.

**Test.** `networks/slow-and-silent-servers` in `test/scenarios`.

**Cost.** More phases are `undecided` in plans with outages. Two sites were not measured.
