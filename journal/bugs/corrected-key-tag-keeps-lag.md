# A mistyped `--key` leaves its lag after the correction

Found by: a tester of the gate's fixes.

**How it showed.** A sound log was saved with a wrong tag for K2, and then with the right one. The lag stood until a later day's log.

**Cause.** So that no amendment could excuse a lack, an awaited resolver was never heard on the day of its lag.

**Fix.** It is heard on that day if its kept signals show every needed key.

**Test.** `TestACorrectedTagLiftsTheLagThatItsMistakeMade`.
