# Trying to break the importers' doubts

These held:

- Pi-hole 6 with CRLF and a byte-order mark, as a flat copy, with its backups and migration folder, with comments among its added lines, and with a `resolv.conf` that names itself. An empty file of either kind, or a second `dnsmasq.conf`, gives an opaque row that says why.
- `stated` for twelve settings of `--set` on a host and four on signals, [but for one case](bugs/set-anchors-settled-a-digest-unlisted.md).
- Unbound's check of policy zones, against the real program with eight rules. It doubts each rule that hurt, and none of the others.
- A policy zone in other encodings and line ends. With bare CRs it is opaque, with a note.
- Drops in compressed pcapng of both byte orders: on a second interface, in an earlier section, and behind a comment. Two gaps are left. gopacket reads a big-endian packet's own count with its bytes reversed, which spoils only the number in the note. It passes over the count in an obsolete Packet Block.
- BIND's signed key response in other encodings and line ends.

These were only read: streams that begin within a message, stale hints, and OPNsense's script.

What broke: [mended TCP](bugs/mended-tcp-left-no-past.md), [a promise of TCP](bugs/promise-outranked-a-later-doubt.md), [the other programs' policy zones](bugs/other-programs-policy-zones-were-unread.md) and [a stale Pi-hole](bugs/stale-pihole-pair-agreed.md).
