# Whom a cache admits

**The problem.** A dnsmasq that forwards to an Unbound with `access-control: 0.0.0.0/0 refuse` was said to validate. Every program's access rules were on the importer's lists of harmless settings.

**What makes it hard.** A host's files seldom give the address from which it asks. Most caches admit only some networks.

| Option | Result |
|---|---|
| Doubt every client whose address is not known to be admitted | Not built. Nearly every healthy forwarder among the test cases would be `unknown`. |
| Evaluate the rules, defaults included, and doubt a client that they refuse | 5 of 101 cases that import hosts lost their verdicts. Each has an Unbound with an `interface` and no `access-control` that serves as a cache. |
| The same, but a cache without any rule is assumed to admit (kept) | None lost. The client's row has `assumed: upstream`, which the report repeats and the gate heeds. |

**The design.** Each program's rules become one function from a query's two addresses to refused, unsettled or admitted. Rules that all apply take the least answer, and a first-match list is unsettled where its possible ways disagree. For a client without an address, the function is tried at both ends of every network that the rules name. That covers every stretch that they can tell apart, without arithmetic on sets. A cache that admits no other machine says so in its own row, since its clients may be in another file.

**Wrong guesses.** A forwarder's listening address was first taken for its source. A home router listens on a private address and asks from a public one, so a private address now counts only towards a private server. Giving BIND its default IPv4 listener beside a `listen-on-v6` broke a chain of three resolvers on one machine, where another program holds that port.

**Narrowed later.** The assumption now holds only for a cache that came as one loose file, which may be an excerpt. In a copy of a machine's folders the default counts. All five cases above have loose files, and demand that their clients are served. For those the row is marked `path`, and the gate asks for a reason.

**Checked.** Twenty of the test's configurations were given to Debian 13's Unbound, BIND and PowerDNS Recursor, and asked from two addresses. All 40 answers agreed. The rules of Knot and dnsmasq were not compared with running daemons.
