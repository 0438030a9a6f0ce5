# The client of a forwarder that had fallen back was sure to fail

**Found by** trying [the fix for such forwarders](a-forwarder-outlasted-its-caches-recovery.md) on 150 plays that were cut short, with a cache above the forwarder's own, clients below it, and helpers.

**How it showed.** In one, a dnsmasq behind the forwarder was `fails` after the play's end, in a phase in which the whole play has it validate.

**Cause.** The rule asked only whether the resolver itself is `forward_first`.

**Fix.** It asks that of every cache above too. None of the 150 contradicts the whole play now.

**Test.** `TestNoFailureIsSureBehindAForwarderWhoseCacheMayHaveRecovered`.
