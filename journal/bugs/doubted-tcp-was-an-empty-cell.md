# Doubted TCP was an empty cell

**Found by** a review of the open leads, and of what a capture promises.

**How it showed.** A registered resolver got two truncated key sets and never turned to TCP. With every site captured, the update made the revocation a `no-go`. With one site left out it stayed a `go`. Conversely, a pcapng file that had dropped 8 of 12 packets gave `tcp: false` as a seen fact.

**Cause.** The importer wrote the doubt as an empty cell, which is also "no sign at all", and an update passes over those. Nobody read pcapng's counts of drops.

**The same mistake elsewhere.** Three more gaps left no trace, not even the empty cell's "both ways" under `--set tcp=true`: captures without any TCP, a truncation in the last seconds of a rotated file, and one clipped TCP segment at any earlier time. The importer of hosts has no such hole, since its doubts make the row opaque, and that is a fact. A signal has no doubt of its own to lose.

**Fix.** One rule in `traffic.TCP`: a truncation that no TCP is seen to follow is a doubt, and a proof only if the captures would have shown the TCP. The row lists `no-tcp` in `assumed`, which becomes a dated fact (`facts/doubt.go`). It adds a way without TCP, so it never makes a resolver fail, and never softens a known `false`. Drops count from the interface, from the system and between packets. gopacket reads only the first and the last, so the second is respelt.

A later value lifts the doubt only from its own date. Otherwise a whole capture would have left a past failure where a partial one left a `validates`. `settings_before` cannot say "either", so the doubt becomes a change from `false` at an unknown time.

**Rejected.** Writing `tcp: false` would call one lost packet a failure. Candidates in the row would replace the registered `updates`.

**What stays.** A truncation in the last three seconds of a site's captures shows nothing. pcap and dnstap record no drops.

**Tests.** `TestNoGapInTheCapturesLetsATruncatedResolverValidate`, `TestADoubtHoldsUntilALaterValueAndKeepsItsTime`, `TestDropsBetweenPacketsAddUp`. `TestNoHostsDoubtIsLostInAnUpdate` holds every sample host to the same rule, and passed from the start.
