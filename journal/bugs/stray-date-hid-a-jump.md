# One packet with a wrong date hid a jump

Found by: a black-box test of `watch`.

**How it showed.** One packet was dated five days ahead, and a resolver that asked every two minutes was no departure.

**Cause.** The windows end with the captures. Only a date over 15 days from all others counted as stray.

**Fix.** The search runs again without each file's outermost seconds, up to one in a hundred, where a pause sets them apart. A jump of either search counts. Captures that end ahead of the clock, or that dropped packets, lift no saved jump.

**Tried first.** Taking a file's time from its second packet to its last but one. It missed a stray among the first two, and gave a false jump in a file that is not in order of time.

**Tests.** `TestNoStrayDateHidesAJump`, for seven offsets at five places, `TestACaptureThatDroppedPacketsProvesNoCalm` and `TestCapturesThatEndAheadOfTheClockProveNoCalm`.
