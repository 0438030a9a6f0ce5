# A lasting trouble flooded the log

**Found by:** a test of a full disk, in which one node logged 8,000 warnings in two minutes.

**Cause.** Work that is tried again warns each time, such as a coordinator's write to a full journal.

**Fix.** Every node's log takes at most five of one warning or error in a minute, for each run and each peer. The fifth says so. No single caller was changed. Ports are left out of the comparison, since at first each failed handshake counted as a new warning: one worker of another cluster caused 200 a minute.

**Test.** `TestALastingTroubleDoesNotFloodTheLog`.

**Cost.** A sixth warning of that kind with other details is not logged in that minute.
