# Stale hints passed a guard against rebinding

**Found by** a review of the open leads.

**How it showed.** A private root at 10.0.0.1 had renamed its server. An Unbound with the old hints, `private-address: 10.0.0.0/8` and a `private-domain` for the old name validated. A real one discards the addresses that priming brings, and gives SERVFAIL.

**Cause.** The exceptions were held only against the names in the host's own hints. `--root` kept addresses and dropped names.

**Fix.** They must cover both sets of names. `--root ADDRESS` gives no name, so then no exception counts, and the note asks for the hints.

**Tests.** `TestAGuardMustSpareTheRootsPresentNames`. The row of `TestEachProgramFindsItsWayToAPrivateRoot` with a bare address and an exception had this bug as its answer, and is now opaque.
