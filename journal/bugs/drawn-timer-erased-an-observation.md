# An update with a drawn timer erased the earlier observation

**Found by:** the developer, while testing updates on random rows.

**How it showed.** A row that was observed on one date got a new `learned`, with a drawn `pending_since` or in a mix. That dates it later,
but the first observation did not move to `seen_before`.

**Cause.** An update took no notice of a timer that is drawn, so it found the same date and took the row for a correction.
It also counted the timer of a key that is listed twice, which a resolver ignores.

**Fix.** Where the new date is not known until it is drawn, the earlier observation stays. Each resolver leaves it out if its own draw corrects it.

**Tests.** `TestAnUpdateLosesNoObservationAndKeepsNoStaleSetting` sends three updates to rows with any fields, draws and candidates.
It compares them with the file as edited by hand, and looks for each earlier observation. `TestAnUpdateGivesWhatTheEditedInventoryWould` has the case.

**Cost.** None.
