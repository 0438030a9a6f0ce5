# A host was healthy although the importer had not understood its settings

Found by: the review of d138f83.

**How it showed.** Hosts that would not start, or that take the root from elsewhere, validated with no note: a Knot anchor added to tracked ones, a Knot rule by pattern or `daf`, PowerDNS's YAML beside Lua or a root in `auth-zones`, a small dnsmasq cache, `dnssec=no`, Unbound's modules out of order, a root stub, and hints for another root.

**Cause.** Each program had a table of the settings that matter, and everything else was passed over.

**Fix.** A setting must be in that table or on the program's list in `internal/importer/host/harmless`, some only with certain values. In Lua that goes for each call and each field that is set. Anything else makes the row opaque. The names come from the manuals, lexers and schemas of the releases in Debian 12 and 13; which of them are harmless is model-labelled. dnsmasq 2.90 was run to confirm `dnssec=no`, the least cache of 150 and `server=/./`. The rest follows the manuals and source. PowerDNS's `process` and systemd-resolved's `allow-downgrade` still count as enforcing: both give errors without the key, and the first is the stock mode.

**Test.** `TestHosts/settings.txtar`.

**What went wrong on the way.** `server ::/0 { bogus yes; }`, a common way to do without IPv6, was doubted at first.

**Cost.** A harmless setting that is newer than the lists makes its host opaque until it is listed.

**A tester of the fix found** that limits were listed as harmless whatever their value: `outgoing-num-tcp: 0` and `incoming-num-tcp: 0` switch TCP off, and Unbound 1.17.1 then gave no answer. Each list now bounds its counts of connections, threads and queries, and its timeouts. Those bounds are model-labelled. The tester also found that an address which did not parse kept nobody out, as with BIND's `server 0/0` and a `blackhole` through several lists. Short prefixes and lists are now read, and any other text is a doubt. Knot's `net.ipv6 = false` was doubted, and is now read. `TestHosts/obstacles.txtar` shows them.
