# A running watch stopped reading, and showed that all was well

Found by: tests of the clients and connectors.

**How it showed.** After five seconds `watch` read and saved nothing, and `rollcall_watch_ok` stayed 1.

**Cause.** Its timeout counted from the command's start. A failed round left the last good one on show.

**Fix.** The timeout is for each call. A round that fails or cannot read the record shows 0.

**Test.** `TestARunningWatchOutlastsItsTimeout`, `TestABlindWatchIsNotOK`.

**Cost.** None.
