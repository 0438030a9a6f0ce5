# Trying to break the importers' doubts

These held:

- Pi-hole 6 with CRLF and a byte-order mark, as a flat copy, with its backups and migration folder, with comments among its added lines, and with a `resolv.conf` that names itself. An empty file of either kind, or a second `dnsmasq.conf`, gives an opaque row that says why.
- `stated` for twelve settings of `--set` on a host and four on signals, [but for one case](bugs/set-anchors-settled-a-digest-unlisted.md).
- Unbound's check of policy zones, against the real program with eight rules. It doubts each rule that hurt, and none of the others.
- A policy zone in other encodings and line ends. With bare CRs it is opaque, with a note.

These were only read: the counts of dropped packets, streams that begin within a message, stale hints, OPNsense's script and BIND's signed key response.

What broke: [mended TCP](bugs/mended-tcp-left-no-past.md), [a promise of TCP](bugs/promise-outranked-a-later-doubt.md), [the other programs' policy zones](bugs/other-programs-policy-zones-were-unread.md) and [a stale Pi-hole](bugs/stale-pihole-pair-agreed.md).
