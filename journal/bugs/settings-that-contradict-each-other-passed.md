# Settings that contradict each other passed as a host that runs

Found by: a tester (the importer's fixes).

**How it showed.** Hosts validated although their programs do not start: an Unbound with a policy zone but no `respip`, or with a tag that nothing defines; a BIND whose `response-policy` names no zone of its own, or that has a static root anchor beside `dnssec-validation auto`. Knot 6 took values of any type, and any name within a harmless section.

**Cause.** Each setting was checked alone.

**Fix.** The programs' start-up checks mostly have one of five shapes: settings that exclude or need each other, a name that must be defined, a name given twice, a loop, and two numbers in order. `host/together` lists them for each program, and one piece of code applies them. Go has the few that depend on order or inheritance: Unbound's tags and redirect zones, and BIND's views and types of zone. `host/grammar/knot.txt` has the types of Knot's schema, and PowerDNS's sections are no longer harmless as a whole.

**Test.** `TestSettingsThatContradictEachOtherLeaveAHostOpen`, with 385 small configurations. Their answers come from the real daemons and checkers, run in a namespace with only a loopback, and from the validation in Knot's manager. The rules were written with these in view, so the programs' own test configurations were tried too:

| Source | Accepted by the checker | Of those, newly doubted | Refused | Of those, doubted before and now |
|---|---|---|---|---|
| BIND 9.20.9 | 480 | 0 | 356 | 134, 228 |
| Unbound 1.22 | 452 | 0 | 104 | 66, 66 |
| Knot 6.0.15 and 6.4.2 | 20 | 0 | 2 | 1, 1 |

**What failed.** The earlier comparison ran `unbound-checkconf -o`, which returns before the checks across settings. A first rule took the end of a name such as `local-tls` for the word `tls`, which BIND's files showed.

**BIND's policies.** The inside of `dnssec-policy` and `update-policy` passed unread at first. `bind_policy.go` now checks their times, keys and rules, and 31 more configurations test that. Random policies and limits were compared with `named-checkconf` of 9.18.49 and 9.20.30. That showed that `tag-range` comes before a key's length, and that a name which is a record type is always refused. With those mended, 2,000 fresh ones all got the answer of either checker.
An algorithm that BIND cannot sign with is doubted, although the checker of 9.18 passes it.

**BIND's ranges.** Single values passed although they were out of range or not among their choices, such as `lmdb-mapsize 1`. `ordered` could not read BIND's durations, so it missed `min-cache-ttl PT1H` too. The rule `within` now has the ranges, and the grammar has the choices. To find them, 4,733 configurations were made from BIND's own grammar, with values at the edges, and given to both checkers. Both refused 1,037, of which the importer passed 439 before and 81 now. Nine more that one checker accepts are now doubted, all for a port above 65535. Of 2,164 configurations in BIND's own tests, one that a checker accepts is newly doubted, also for such a port. `TestAValueThatBINDRefusesLeavesAHostOpen` and 37 more small configurations test it.

Those rules doubted a log file with ` size ` in its name, and an `empty-contact` of eleven digits (found by a tester). Names now pass, unless a file's ends like a size that BIND refuses.

**BIND's whole grammar.** Patterns for single options left the inside of most blocks unread, so `rrset-order { order rndom; }` passed. Now every statement at every depth must match a form in `grammar/bind-statements.txt`, which replaced those patterns. Of BIND's own test configurations, 217 are accepted by a checker and were not doubted, and none of them is now. One word was changed at random in 3,000 copies of them. Both checkers refused 2,702, of which the importer passed 676 before and 15 with the grammar. Of 282 that a checker accepts, 2 are newly doubted. The first draft had left out the `tls` statement and numbered classes, which doubted 22 of the 217.

**dnsmasq's values.** Most of its options took any value. One character was changed in 1,500 copies of the lines of its example file. `dnsmasq --test` refused 497, of which the importer passed 409 before and 100 with forms for those options. None of the 158 examples is newly doubted. Of 1,161 lines that it accepts, 31 are, mostly for a mistyped address or prefix that it takes for a name. What still passed was mostly the data of DHCP options, and unpaired quotes.

Those are now checked by their meaning, as are the ends of a `dhcp-range`. Of 2,000 spoilt DHCP lines that were used for the work, dnsmasq 2.90 refused 674, of which the importer had passed 197. Of 2,000 fresh ones it refuses 691, and the importer passes 9. It doubts 116 that dnsmasq takes, and none of the 95 examples.

**Still open.** What BIND refuses and the importer passes is mostly references between zones and views, and directories that the machine lacks. For Unbound it is files and modules that the machine lacks, and orders of modules that only the checker refuses, with which the daemon runs. Also left: dnsmasq's `port-limit` against its range of ports, and views of BIND 9.18 that share a cache but not its size. A rule that holds only for some releases needs the host's version.

**Cost.** An Unbound with 55,000 blocked names takes 0.9 s to import instead of 0.4 s, measured once on a busy machine. Hosts with such settings are `unknown`. So are a few that only `unbound-checkconf` refuses, such as one with a repeated `interface`, because some services run it first. A setting of Knot that is newer than 6.4.2 is doubted. One of the project's own fixtures would not have started, and was corrected.
