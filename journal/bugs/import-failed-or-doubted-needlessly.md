# An import failed or doubted a host needlessly

Found by: a tester's round trips (read-only-bind-fails-falsely), and a case from public reports (resolved-in-systemd-package).

**How it showed.** A BIND with a read-only directory learned the new key in memory, but failed by its later files. A systemd-resolved on Debian 10 or Ubuntu 22.04 was `unknown` although its release was known.

**Cause.** The frozen file was dated by its copying. And only the package `systemd-resolved` was looked for.

**Fix.** A stuck state that the operator calls read-only gets a further candidate, dated by its last write, so it is `unknown`. Dating the whole row so would let one `--set` clear every stuck host. The package `systemd` counts too.

**Tests.** "read-only since" in `TestAllThatAStateSaysCounts`, and a line in `host_image_test.go`.

**Cost.** None.
