# Two quick amendments of a rehearsal hid a turn, or blamed the wrong one

Found by: the review of d138f83.

**How it showed.** A no-go was amended harmlessly, and before its report came, decisively. The go showed no amendment, or only the first.

**Cause.** In a rehearsal, a phase without a report was not at stake.

**Fix.** The run keeps each phase's last decision across amendments. If a second amendment puts the same phase at stake, the first only "may have helped".

**Test.** `TestQuickAmendmentsOfARehearsalHideNoTurn`.

**Cost.** Log format 4.
