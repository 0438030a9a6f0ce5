# A standby key hid a late key

**Found by** a tester who read the importer.

**How it showed.** An Unbound and a BIND had trusted the new key and a standby key only since 15 days after the switch. Both validated in that phase, and the revocation needed no reason.

**Cause.** `vouchersOf` took any two keys of one hour for a new state, even beside an older key.

**Fix.** A key came with the state only if none is older. Keys of one hour share their looks, and BIND's unconfirmed keys are all held back, not only the first.

**Test.** `TestAStandbyKeyHidesNoLateKey`. The host `promoted` of `TestHosts` gains a look in 2014, as it would have with one key.

**Cost.** None measured.
