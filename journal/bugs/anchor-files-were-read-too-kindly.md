# Anchor files were read more kindly than their programs read them

Found by: a tester (clients).

**How it showed.** These hosts validated with a key that the real program does not have:

- Unbound and PowerDNS take a byte order mark for part of the first anchor's name, and start without it.
- Knot ignores a SHA-1 digest beside a stronger anchor.
- Knot does not start with Windows line ends, XML or other records in the file. Nor does Unbound with a class before the TTL or two zones in a tracked file, or PowerDNS with an algorithm by name.

**Cause.** One tolerant reader served every program, on text that had been cleaned. Knot's doubts about a file were also dropped when that file replaced its anchors.

**Fix.** A file remembers what was cleaned from it. That is a doubt in an anchor file which a configuration names, unless the program wrote it. Each program's misspellings are doubts too, and Knot shares BIND's rule for SHA-1.

**Test.** `TestOnlyWhatTheProgramTakesCounts`. Once, 28 spellings of a file were given to Knot and Unbound, static and tracked, and to PowerDNS, on Debian 12 and 13. None that fails there still validates.

**Cost.** A mark that came only with the copying also makes the row opaque, with a note that names it.

**Anchors that a configuration spells out** were missed at first, because configurations were cleaned without a doubt. So were those of systemd-resolved. Doubting every configuration would make a host opaque whose copy was only pasted, and the readers do not keep an anchor's place in the text. Neither is needed: a file that spells out a root anchor is now held to the same rule as an anchor file. Its text is cut into words before it is cleaned, so that comments and other settings' quoted text may have any space. `TestANoBreakSpaceInAConfiguredAnchorLeavesAHostOpen` tries nine forms, each with a healthy twin. The cost is that a pasted copy of such a file is opaque too, with a note that names the line.
