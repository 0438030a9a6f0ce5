# An undated copy of a host passed for a correction of its last look

Found by: a tester (of updates). It was in d138f83.

**How it showed.** A BIND with a fixed K1 was seen three days after the switch. Its owner added K2, and the operator imported it again without `--observed`. The row then said that it had K2 on the day of the first look. The failure was gone, and `revoke` was saved without a reason. A Knot's state, which has no timer to date it, did the same.

**Cause.** An empty cell keeps the stored date, and an observation with the same date is a correction. Nothing told the importer's row from one that somebody wrote.

**Fix.** The importer lists `observed_at` in such a row's `assumed`. If it shows other keys than the last look, the row keeps that look and gets candidates for the extremes: it changed a second later, or it has not changed yet. If one key replaced another, a third has both, since otherwise both extremes would fail a host that was moved over with care.

**The fix lost bad news** (found by a tester, of imports and updates). A copy that lacked K2 lived only in a candidate, which a later `updates: manual` or a mended copy dropped, so the gate opened. Now a copy that has lost the key which signs last becomes the row's own look, a second after the one before. An answer about `updates` keeps any other open change. A later look that has a lost key again moves the loss to `seen_before`.

A tester (the last fixes) showed that a host which follows RFC 5011 then learned the lost key again, and the gate opened. That it updates now counts as assumed, as for the copy alone.

**An opaque row had no place for an open change** (found by a tester, of imports and updates). After `updates: opaque` and then `updates: manual`, a host that had lost the old key validated throughout. Files that were not understood, or given `candidates`, dropped the change too. Given candidates now get their twins. A row without any keeps the change at the end of `seen_before`, where a simulation passes over it because it is dated after the row. Keeping the candidates instead would have given a verdict to a row that is said to be opaque, and refusing the update would have stopped a fleet's import.

**A later copy dropped the loss of a key** (found by a tester, of the last fixes). An undated copy with the look's keys, a copy whose anchor file was missing, or one without its state replaced the candidates, and the run became a `go`. A loss now outlasts any copy that has the key again: in `seen_before` if the date moves, and otherwise as a candidate. A key that only the earlier copy brought is not kept, since that would lift a failure which the latest copy shows.

The mark also made a dated copy a turn when it came by `--population`. A comparison now passes over the marks.

**What was rejected.** Giving the row the loss of any key fails a healthy host that has dropped the old one. Leaving out the new key, as for a copy without its state, fails a mended host for good. Dating the copy by the import makes the same files give another row on each day. Refusing it would stop a fleet's update for one host.

**Test.** `TestNoCopyErasesALookOrPassesForOne`, `TestNothingClearsAHostWhoseCopyLostTheNewKey`, `TestAnImportersMarkIsNoDifference`, `TestAnUpdateGivesWhatTheEditedInventoryWould`.

**Cost.** Such a host is `unknown` under the keys that differ until a dated copy comes, also if it was mended in time. A file that an earlier release imported has no mark, and still reads as a correction.
