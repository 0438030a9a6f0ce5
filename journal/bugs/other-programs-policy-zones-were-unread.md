# Only Unbound's policy zones were read

**Found by** asking the real programs, after [the fix for Unbound](policy-zone-hid-the-roots-keys.md).

**How it showed.** A PowerDNS with an `rpz-nsip` rule for the root's address validated in every phase. The real one answers nothing.

**Cause.** The settings were listed as harmless. Knot was passed because it still fetches the keys, but nobody had looked at what its clients get.

**Checked** against Debian 13's programs and a signed mock root. A client asked, with DO, for a signed name and for the root's keys. The table says which it did not get.

| Rule | BIND | BIND, `break-dnssec yes` | PowerDNS | Knot | Unbound |
|---|---|---|---|---|---|
| Another name, the server's name, or its address as `rpz-ip` | | | | | |
| `@ TXT` | | | keys | keys | both |
| `*` | | name | name | name | name |
| `rpz-nsip`, `rpz-nsdname` | | | both | | both |
| `rpz-client-ip` | | both | both | | both |

Plain BIND also served that client under `rpz-drop`, local data and `qname-wait-recurse no`. Older releases and Knot 6 were not run.

**Fix.** One check reads every program's policy zones, but BIND's only with `break-dnssec yes`. Where the configuration gives no name, the zone has that of its SOA record.

**Cost.** A zone that is missing, fetched by `rpzPrimary` or in BIND's raw format makes the row opaque. The sample `knot-tuned` now comes with its zone.

**What stays.** The Lua of a PowerDNS that does not validate is not read, and so neither are the zones that it names.

**Test.** `TestHosts/policy_zones.txtar`.
