# One bad or misdated capture blinded `watch`

Found by: tests of the connectors.

**How it showed.** A capture of an unknown link made every round fail, so a stale site was never saved. A capture whose clock was two days ahead hid a jump in another.

**Cause.** `Look` threw away the servers' answers on any error of the traffic. The windows ended at the latest packet of any file.

**Fix.** A file's error is kept beside what the others show. The round is saved, lifts nothing of the traffic, and still fails. If some files are ahead of the clock, the others are searched by themselves too. Refusing such files would have broken drills. A tester then found that a bad file still ended a watch in its first round.

**Test.** `TestOneBadCaptureHidesNoOther`.

**Cost.** None.

The same tester found that a capture with only clipped queries lifted a saved jump. A recent file that is mostly passed over now leaves the look unsure (`TestAGarbledCaptureLeavesALookUnsure`).
