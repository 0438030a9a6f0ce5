# An upgrade changed the meaning of stored rows

Found by: testers of the upgrade from 2ef3e40e.

**How it showed.** After `amend --new-model`, an old setting outranked a later one, and a signalling resolver validated until any update named it. Both gave a false `go` and an open gate. A mistaken update could not be retracted. The same files no longer resumed a run, or repeated an addition. Without any upgrade, an update with an empty `software` column counted as an observation of the default anchor.

**Cause.** Format 2 merged each update into the row, and kept one date. `--new-model` left the rows so, and they were compared by hash. Its mark for signals was read only once a row had facts, while its guess at unread files was applied to new updates too.

**Fix.** `--new-model` and `branch` store the population anew. The journal has every population that the run has had, so `World.Unmerge` registers a row's first version, and makes facts of the differences. A row with the mark of a signal is always derived. The guess applies to no update. If d9cac0c3 retracted the look of a merged update, its settings and the earlier ones are both candidates.

**Tests.** `TestUpdatesThatWereMergedIntoRowsBecomeFacts`, `TestAMergedUpdateWhoseLookWasRetractedLeavesItsSettingsOpen`, `TestAnEmptyColumnOfAnUpdateChangesNothing`. The first attempt dropped a signal's keys if they had not changed, which `TestARecordWithUpdatesAndSignalsTakesMore` showed. The second refused to retract an update that had repeated a cell, as 7 of 100 random records showed.

**A tester of the fix found** three more. Format 2 did not keep the cells that an update only repeated, and giving them their earlier date let a later row erase a failure. They now hold up to the update's date against a later value, and are rivals of one in between (`TestAMergedUpdateMayHaveRepeatedASetting`). An opaque row that d9cac0c3 had taken for a copy could not be retracted (`TestAnOpaqueRowThatFormat3TookForACopyIsRetracted`). And a record whose groups d9cac0c3 had counted by other rules was called damaged (`TestGroupsThatAnEarlierReleaseCountedOtherwiseAreCarriedOver`).

**Left.** A replaced population looks like an update, unless it emptied a cell or dropped an observation. Such a version, or one that an undated copy gave candidates, counts as registered, with one date for all its settings.

**Cost.** Carrying a run over reads its inventory once for each version of format 2 that changed it, and stores one more copy.
