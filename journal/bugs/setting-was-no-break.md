# A setting that stopped the fetches was no break

**Found by** a tester who held a change in a gap against its exact hours.

**How it showed.** A BIND restarts at an unknown hour. Six hours after K2 is published, its path loses every packet for 30 days, and the switch comes 19 days later. At some hours it misses K2 before the loss and fails for good, but it validated. With an outage in place of the loss it was `unknown`.

**Cause.** `appendBreaks` knew outages and the root's faults, but no dated setting.

**Fix.** Each time with loss, a wrong clock, no validation or no kept state may be a break. It may also be harmless, and would then hide a real one, so `isUnbroken` asks without them, with each and with all.

**Test.** `TestASettingIsABreakLikeAnOutage`.

**Cost.** Not measured.
