# Excepting `validation-off` hid a lost trust point

Found by: a tester who read the limits, as a lead beside core-forwarders-hide-exposure. A test then showed it.

**How it showed.** A population with plain forwarders must except `validation-off`. That also left out an enforcing resolver that stops validating because its only anchor is revoked, so the revocation was a `go`. A program that stays bogus in the same place made it a `no-go`.

**Cause.** One cause names both a setting and a harm that the rollover does.

**Fix.** For an enforcing resolver that failure also has the cause `stale-anchor`, and so counts unless that is excepted too. No record changes.

**Test.** `TestExceptingValidationOffHidesNoLostTrustPoint`.

**Cost.** None.
