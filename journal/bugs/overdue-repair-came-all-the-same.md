# A repair that was seen to be overdue came all the same

**Found by** scenarios written by hand, which set each stated way of getting a key against signals, rows and state files that contradict it.

**How it showed.** A bank had `repair_after: 1d`, or fixed anchors and a daily `anchor_refresh`. Seven weeks after the switch it still signalled only the old key. It validated from the next day, and after a checkpoint `revoke` needed no reason.

**Cause.** The owner's time and the helper's runs begin anew at each look. The stuck reading kept `repair_after`, and only resolvers that follow RFC 5011 had one.

**Fix.** A look that the owner or the helper should have mended has a reading without that help (`overdueHelp` in `population/readings.go`). So the resolver is `unknown` until it is seen again, or something else brings the key.

**A wrong first try.** Making it stuck altogether also took away a later install, and the owner's repair where only the helper had failed.

**Left as it was.** A look without any key that ever signed does not show since when the resolver has failed, so its help still counts.

**Test.** `TestHelpThatALookShowsToBeOverdueMayNeverCome`.

**Cost.** One more simulation for each such look.
