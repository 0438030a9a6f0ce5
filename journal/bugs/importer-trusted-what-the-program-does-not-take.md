# The importer trusted what the program does not take

Found by: a tester (clients), and for the backslash a tester (core).

**How it showed.** These hosts validated, although the real programs give errors or do not start: an anchor appended after Unbound's `auth-zone`, `prefetch: true`, BIND's `forward only` without forwarders, or an anchor of an unknown form. So did hosts whose new key was of the class CH, in dnsmasq's `servers-file`, or in a file that `[!_]*` excludes. A unit's side command that ended in an escaped backslash hid its `ExecStart`.

**Cause.** The importer checked a setting's name, but seldom its place or its value. Every path had Go's wildcards, even where the program has none.

**Fix.** Each setting says which wildcards it has, and those follow glob(7). Records of another class are passed over. `host/grammar` holds the places, values and repeats that Unbound, BIND, dnsmasq and PowerDNS accept. They come from asking the checkers of Debian 12 and 13 about the listed settings, and from named.conf(5).

That found more of the kind: a drop-in without `server:`, `cache-max-ttl: 1d` (one second to Unbound), BIND's anchors without quotes or inside `options`, missing semicolons, a second `cache-size` in dnsmasq, and `yes` in PowerDNS's YAML. Many of the project's own fixtures would not have started, and were corrected.

Two needless doubts are gone: an address that BIND's `blackhole` negates, and PowerDNS's `max-ns-*` of 0.

The checks at first doubted healthy hosts, as a second tester (the importer's fixes) found. A word was cut only at its first colon, so pfSense's `server:include:` was a bad value, and before that an include that nobody followed. Now a clause's name may run into the next, and a setting's first value may hold colons. Unbound's TTLs are read as it reads them, up to the first letter, with a note if that is not `s`. An interface after `%` may have any name.

BIND's forwarder with `:53`, a network with bits beyond its prefix, and a second `log-facility` in dnsmasq are now doubted; Debian 13's checkers refuse them.

**Tests.** `TestOnlyWhatTheProgramTakesCounts` and `TestUnboundReadsEveryTTLAsSeconds`. Once, 673 small configurations, mostly single lines of the programs' example files, were also given to the real checkers. After one correction none that they accept is taken for refused. Seven that they refuse pass: five use a tag that Unbound was not given, one names a missing interface, and one is an anchor for another zone.

**Cost.** Such hosts are `unknown`, and a single file for BIND with a missing semicolon stops the import.

Settings that are wrong only together have [their own entry](settings-that-contradict-each-other-passed.md).
