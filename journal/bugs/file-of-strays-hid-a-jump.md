# A file of stray dates hid a jump

Found by: the author of the fix for [a single stray date](stray-date-hid-a-jump.md).

**How it showed.** Beside a capture with a jump lay a file with one packet, dated two days later and before the clock. There was no departure.

**Cause.** Strays were passed over only within a file, and the windows end with the last file.

**Fix.** The search also runs without the last files, if together they have one source, or at most half as many as an earlier file of the current zone. That is the measure by which a later capture lifts a saved jump.

**Tried first.** Weighing files by their sources in each five minutes. A flood makes its own file heavy, so a calm day after the repair still showed the jump.

**Limit.** A full capture whose clock is wrong, but not ahead, looks like a true one.

**Test.** `TestNoFileOfStrayDatesHidesAJump`.
