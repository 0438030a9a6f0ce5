# `--set` hid a fault that a host's files showed

Found by: a tester of the importers.

**How it showed.** An Unbound without its validator, or with only the old key, validated after `--set validation=enforcing` or `--set "anchors=K1 K2"`.

**Cause.** `--set` replaced every cell, apart from a few that had guards of their own.

**Fix.** The rule is reversed. A cell from the files stands, unless the value that is set is known to be no better.

**Test.** `TestOnlyTheTableImprovesOnAHostsFiles`.

**Cost.** To overrule the files, a script must use `--owners`.

The first fix took fewer anchors to be worse. A tester found that leaving out a stolen key then made a `go`, so the files' anchors now always stand.
