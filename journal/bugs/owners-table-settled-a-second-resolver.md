# A host's row in the owners' table overwrote its second resolver

Found by: a tester (clients and connectors).

**How it showed.** Giving anchors for a systemd-resolved also gave them to the stale Unbound behind it: a false `go`.

**Cause.** Every resolver of a host started from the host's row.

**Fix.** Only the fields that hold for a whole machine are shared.

**Test.** `TestAHostsRowInTheTableDoesNotSettleItsSecondResolver`.

**Cost.** None.
