# The importer took anchors from files that the program does not open

Found by: the review of d138f83.

**How it showed.** A host validated on a namesake in another folder, another host's file, an excluded drop-in, the configuration of another release, or a line that systemd-resolved skips. A leftover `bind.keys` failed a BIND 9.20, and NetworkManager's dnsmasq counted as not validating.

**Cause.** Any file whose path ended in the right way counted, the version was looked up after the reading, and Debian's command line for dnsmasq was guessed.

**Fix.** Paths follow the program's directory and chroot. A file that is in its own place does not stand for one in another, and no host's file is opened for another. The version chooses the files, and without it two releases' files are a doubt. Debian's defaults for dnsmasq are read.

**Test.** `TestHosts/places.txtar` and `TestWithholdingAnyFileOfAFixtureNeverImprovesItWithoutAMark`.

**What went wrong on the way.** The second test found that a missing anchor file was forgotten once Knot's anchors were replaced.

**Cost.** Some rearranged copies that were read before are now opaque.

**A tester of the fix found** that `NEW.CONF` counted as a drop-in, and that only the services of Unbound and BIND were checked for another configuration. Endings now keep their case, and the services of dnsmasq, Knot and PowerDNS are checked too. `TestHosts/obstacles.txtar` shows both.

**A tester of the fix found** that any program's `-c` in a unit, such as that of `unbound-anchor` in `ExecStartPre`, made a healthy host unknown. A unit's side commands and a shell's own `-c` are now passed over. `TestHosts/obstacles.txtar` shows it.
