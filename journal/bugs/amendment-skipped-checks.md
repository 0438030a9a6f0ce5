# An amendment skipped checks

Found by: a tester of the record, and the review of d9cac0c3.

**How it showed.** A later end that put a row over the limit of events was refused with 2,000 rows. With 2,002 it was saved, and halted the real rollover. After any update, a new group could repeat the ids of stored rows, which were then counted twice.

**Cause.** `ReadsAlikeUnder` listed four properties of a plan, without its end and origin. The reviser held new rows against the groups, but not stored rows against a new group.

**Fix.** The binder reads the plan through one value, `scope`, and rows are spared only if that whole value vouches for them. An update that moves the origin is checked in full too. A new group is held against the stored ids.

**Tests.** `TestAnAmendmentThatLengthensTheSimulationChecksEveryRow`, `TestAGroupThatIsAddedAfterAnUpdateRepeatsNoID`.

**Cost.** Putting the end off reads the whole inventory.
