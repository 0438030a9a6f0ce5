# A copy was dated later than it could speak

**Found by** a tester who tried to lift a saved lag with older evidence.

**How it showed.** Two copies lifted a lag of 20 April, so that the revocation needed no reason. One was made on 17 April, of a host whose clock is five days fast. The other was made on 21 April, of a state that was last written on 1 March.

**Cause.** A row took the latest of `--observed` and its state's own times.

**Fix.** A row is dated no later than `--observed` can mean. A state that is over a day ahead of that is opaque, since either date may be wrong. Less may be a time zone, and at first such a state still redated its row, which a second tester found. Holding every row to `--observed` then put a copy before the making of its own state, so that a repair after the switch validated. So a state keeps its date if its keys or the root's changed in between. A state that may be stuck and has a new key gets a candidate that was seen at its last write, as a read-only one did already. The gate goes by the earliest candidate. A state without a new key gets none, so that it still `fails` after the switch.

**Test.** `TestAStateIsNoNewerThanItsCopyOrItsLastWrite` and `TestADateThatIsHoursTooEarlyHidesNoRepair`.

**Cost.** An `--observed` that is over a day too early was silently corrected, and now gives a note and `unknown`.

**Two shapes were left.** A fast clock carried a copy into the next day if a key had changed within that error. And a state that had missed one probe, but not yet two, counted as seen when it was copied, so a BIND's file of 19 April lifted a lack of the 20th. Each has two readings, so each now gets the candidate with the earlier date (`earlierDate`). Both candidates follow RFC 5011, so a sound host validates. Its row says `opaque` until the next copy.

| Rejected | Why |
|---|---|
| Dating the row itself at the last write | Its settings would count from then too, and clear up to two days. |
| A doubt without candidates | A date in another time zone would make a sound host `unknown`. |

The tests are `TestAFastClockCarriesNoCopyIntoTheNextDay` and `TestAStateThatHasMissedAProbeIsSeenAtItsLastWrite`.

**The table dropped that date.** An `updates` or `candidates` in `--owners` replaced all of a row's candidates, so each of the three copies lifted its lag again. The user's word says how a host updates, and not when its state was true. So the row keeps a candidate with the earlier date (`opaque`). If the word overrules a sign that the host is stuck, the row states it, and the update needs a reason.

At first, one missed probe then cost a sound host a reason: the next copy stated `automatic` against the `opaque` that was in effect. So a word that a sound state confirms no longer counts as stated. The test is `TestAGivenWayOfUpdatingDatesNoState`.
