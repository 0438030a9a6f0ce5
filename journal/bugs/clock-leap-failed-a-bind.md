# A leap of its clock failed a BIND for good

**Found by:** `rollcall lab`, on a scenario made by hand.

**How it showed.** A BIND whose clock was 400 days ahead late in a hold-down failed at the switch. Debian 13's validated.

**Cause.** A clock that is set forward was taken to shorten no hold-down, and that guess was reported as `fails`.

**Fix.** A set that only such a key would verify is in doubt.

**Test.** `TestAClockThatLeapsMayEndAHoldDown`.

**Cost.** Programs that really lack the key are `unknown` too.
