# A policy zone hid the root's keys

**Found by** reading Unbound's public bug reports.

**How it showed.** An Unbound whose response policy zone had a TXT record at its apex validated in every phase. The apex stands for the root, and Unbound applies the rule to its own query for the key set.

**Cause.** `rpz` clauses were listed as harmless, and their files were never opened.

**Checked** against Debian 13's programs, with a mock root that noted whether the key set was asked for:

| Rule | Unbound | Knot Resolver |
|---|---|---|
| `ads.net CNAME .` | asks | asks |
| `@ TXT` | does not | asks |
| `* CNAME .` | does not | asks |
| `rpz-nsip` for the root's address | does not | asks |

So the reported rule was one of three kinds. [The other programs](other-programs-policy-zones-were-unread.md) followed.

**Fix.** An Unbound is opaque unless each policy zone that it applies was read, and has only rules for names below the root or for addresses in answers. Rules for servers and clients are not matched against addresses: any of them is a doubt. Lists are often larger than any configuration, so the file is read as a stream.

**Cost.** A host whose policy zone did not come, or lives only in memory, is now opaque.

**Test.** `TestHosts/appliances.txtar`.
