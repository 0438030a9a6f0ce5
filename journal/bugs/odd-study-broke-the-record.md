# An odd study broke the record

Found by: tests on real processes.

**How it showed.** After a script had kept a string as a sensitivity study, `report --html` exited 1.

**Cause.** Any JSON can be kept, and a failure to read it was passed on.

**Fix.** Such a study counts as none.

**Test.** `TestAStudyThatCannotBeReadCountsAsNone`.
