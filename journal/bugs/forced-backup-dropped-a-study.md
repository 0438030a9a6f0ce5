# `backup --force` dropped the only copy of a study

**Found by** a tester of the operator's tools, on the real program.

**How it showed.** Monday's backup was restored. Its journal then replaced Tuesday's backup, which held one kept study more.

**Cause.** The guard compared entries and revocations, and a study is in no entry.

**Fix.** Each study must be there, or one of its kind in a later state of the run.

**Test.** `TestAStudyGivesWayOnlyToALaterOne`.

**Limit.** A study has no version of its own. So a restored journal that has gone further, with an earlier study of that kind, still passes. A study can be computed again.
