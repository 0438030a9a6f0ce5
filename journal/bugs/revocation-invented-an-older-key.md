# A revocation invented an older key

**Found by** a tester who imported a healthy host's files again and again through a rollover.

**How it showed.** A BIND or Unbound that was set up in the 30 days after the switch became `unknown` once a copy lacked the revoked key. For the BIND, `destroy` then needed a reason. 42831560 had neither fault.

**Cause.** If a state had no older key, `vouchersOf` took any revoked signer for one. The state's only key then counted as late, or as pending.

**Fix.** A forgotten key counts only if a hold-down can have ended at that date, and the configuration does not list the new key. Unbound and Knot end one only on a set that they verify. BIND's timer ends regardless, so a BIND that had to learn the key keeps its doubt.

**Test.** `TestARevocationDoesNotMakeTheKeyOfANewStateLate`.

**Cost.** An owner may add the key to an Unbound or Knot by hand after the switch. If its only copy is from after the revocation, that looks like a new state, and the past outage is missed, as in 42831560. An earlier copy still shows it.

**Left.** A BIND that was set up in those 30 days with only its built-in keys is still in doubt after the revocation. One copy does not tell it from a BIND that never took the key.
