# Settings and files that were not read passed for healthy

Found by: testers' cases from public reports and from the journal (ldap-forwarders-unseen, unread-lua-clears-clients, bind-that-cannot-start-validates, openwrt-generated-file-skipped, clients-ceremony-loses-a-signature), and a pass through the lists of harmless settings. That pass went by what the manuals are known to say. Only `for-downstream` was tried, on Unbound 1.17.1.

**How it showed.** A FreeIPA server, a client of a PowerDNS with a policy zone, and a BIND that cannot start all validated. An OpenWrt router passed for one that does not validate. A ceremony's plan lacked a signature.

**Cause and fix.**

| Was passed over | Now |
|---|---|
| BIND's `dyndb` | May load a forwarder that nobody identified |
| `dlz`, `plugin` | Opaque, but for Samba's zone and BIND's own filters |
| `max-udp-size` for one `server` | Bounds `max_reply` |
| A `.nta` file that names the root | Opaque |
| `in-view` without such a zone in an earlier view | Opaque |
| Unbound's copy of the root without `for-downstream: no` | Opaque. The real program answers every query with a referral. A fixture had this, and passed for healthy. |
| `local-zone-override` or `local-zone-tag` for the root, dnsmasq's `connmark-allowlist-enable` | Opaque |
| Timers that prolong a failure (`infra-host-ttl`, PowerDNS's throttles and cached SERVFAIL) | Harmless only up to an hour |
| PowerDNS's Lua, if it does not validate | Is read, since its clients depend on it |
| OpenWrt's `/var/etc/dnsmasq.conf.*` | Is the main file |
| A zone-signing key that signs a ceremony's key set | Refused |

**Left on the lists.** Options that add a few bytes to the root's reply (`request-nsid`, PowerDNS's `cookies`), and those that could only stop a resolver from answering anybody today, such as a source address that cannot reach the root.

**Tests.** `testdata/unread.txtar`, `TestAllThatAStateSaysCounts` and `TestResponsesThatWillNotDo`.

**Cost.** A FreeIPA server needs `--set upstream=sound` or its forwarder's id.
