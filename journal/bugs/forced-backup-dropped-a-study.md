# `backup --force` dropped the only copy of a study

**Found by** a tester of the operator's tools, on the real program.

**How it showed.** Monday's backup was restored. Its journal then replaced Tuesday's backup, which held one kept study more.

**Cause.** The guard compared entries and revocations, and a study is in no entry.

**Fix.** Each study must be there, or one of its kind in a later state of the run.

**Test.** `TestAStudyGivesWayOnlyToALaterOne`.

**After a recovery.** That raises every run's version, so the earlier study passed for a later one. Across a recovery a study now gives way only if both journals remember a request from after it. Otherwise the file stays, even if the study was in fact replaced. The same test covers that.

**Limit.** A study has no version of its own. So a restored journal that has gone further, with an earlier study of that kind, still passes. A study can be computed again.

**Cost.** Not measured.
