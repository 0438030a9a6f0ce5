# A device's TCP from a second address did not count

Found by: a tester of the fix for bystanders.

**How it showed.** A box behind a pool of addresses got `tcp: no`, although it answered the name that comes only over TCP.

**Cause.** An address became the device's by passing on a probe, and that name was not among the probes.

**Fix.** It is now.

**Test.** `TestOnlyTheDevicesQueriesCount`.

**Cost.** None.
