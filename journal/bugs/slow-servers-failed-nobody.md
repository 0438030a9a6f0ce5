# Slow and silent servers failed nobody who does not wait

**Found by:** the review of d138f83.

**How it showed.** In the lab, PowerDNS gave errors behind a cache with one dead upstream, and with nine of thirteen sites
out. A Knot without TCP was stranded behind a cache that tried a site which was out. The model had all of them validate.

**Cause.** A second try always found a server in service, and only a root site could make a cache slow, for PowerDNS alone.

**Fix.** A cache says when it may be slow for either reason. PowerDNS is `unknown` meanwhile, and so it is while as many
sites are out as it has tries. A Knot without TCP is `unknown` from then on. All three outcomes are luck.

**Test.** `networks/slow-and-silent-servers` in `test/scenarios`.

**Cost.** More phases are `undecided` in plans with outages. The limit of four sites is PowerDNS's number of tries, and was not measured.
