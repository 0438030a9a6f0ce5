# A stale pair of Pi-hole's files passed for one that agrees

**Found by** changing `pihole.toml` in each way while `dnsmasq.conf` stayed.

**How it showed.** With `dnssec = false` and `etc_dnsmasq_d = true`, a `dnsmasq.conf` that still had `dnssec` counted as validating. An upstream that had been taken out counted too.

**Cause.** The check looked for what the written file lacks. The one test in the other direction gave up whenever drop-ins were on.

**Fix.** `dnssec` and each upstream in the written file itself must come from `pihole.toml`. Drop-ins speak for themselves.

**Test.** `pihole-off-with-drop-ins` and `pihole-fewer` in `TestHosts/appliances.txtar`.
