# Stock Pi-hole 6 and OPNsense got no verdict

**Found by** importing hosts as those projects' sources lay them out.

**How it showed.** A Pi-hole was opaque because `pihole.toml` came too, and every OPNsense because its Unbound has `python` among its modules.

**Pi-hole.** FTL writes `dnsmasq.conf` from `pihole.toml` at each start and change, and runs with that. So the written file is read. To ignore the other would let a stale pair pass, so the two must agree on validation, port, upstreams, added lines and the use of `/etc/dnsmasq.d`.

Reading FTL also showed a wrong answer in the other direction. Its dnsmasq is its own, yet the importer added what Debian's service would: `/etc/dnsmasq.d`, `root.ds` and the version of `dnsmasq-base`. A file left by Pi-hole 5 could so switch validation on for a host that has it off. None of those count now.

**OPNsense.** Its script answers only queries of type A, AAAA, CNAME and HTTPS for listed names, in both of the places where it has lived since 2022, and is installed anew at each start. It passes if it is the only script, under one of those two names, in the jail `/var/unbound`. Its content is not checked, since that changes with every release. `config.xml` still makes a row opaque: it may say that another resolver serves, and it holds secrets that no owner should send.

OPNsense writes `harden-dnssec-stripped: no` unless that box is ticked, which makes such a host `permissive`.

Both were checked against the projects' sources, and neither was run.

**Test.** `TestHosts/appliances.txtar`.
