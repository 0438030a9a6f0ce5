# An edge distrusted old keys after a clock was set back

**Found by:** the comparison with the plain scheduler, in case 64322612.

**How it showed.** A resolver ended a phase trusting only the new key, where it trusts both.

**Cause.** A mend had set its clock back while it was off. Its next start then distrusts each key that it accepted later than that clock shows (`distrusts_later_keys`). A shape does not hold those times, and the rule did not declare that it read them. So a stand-in went by its own, which are made up.

**Fix.** That start is `particular`.

**Test.** `TestSkippingLeavesAStartWithAClockSetBackToTheRules`.
