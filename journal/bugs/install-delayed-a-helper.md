# An install delayed a helper's hold-down

**Found by:** the property that less evidence gives no better verdict, in case 8100086.

**How it showed.** A PowerDNS with a daily `anchor_refresh` failed at the switch, 39 days after its last install.

**Cause.** An install ends the helper's hold-down. But its next run was planned for the end of the old one, and only then began another.

**Fix.** The first run after the install does. A first attempt compared the number of installs, which is no part of the state, and so the fast path passed over it.

**Test.** `TestAHelpersHoldDownBeginsAgainRightAfterAnInstall`.

**Cost.** None.
