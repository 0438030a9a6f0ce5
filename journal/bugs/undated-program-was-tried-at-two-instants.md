# An undated program's anchors were tried at only two instants

Found by: trying to break [an earlier fix](undated-program-had-no-past.md) through the command line.

**How it showed.** A row that called a failing PowerDNS an Unbound made a `go` again, after a client's signal, a rollback, an outage or an install that took a key away. And a client of three caches lost its `go`, although they had the new key in time or did not validate.

**Cause.** Whether the old program could have failed was decided by its observed images, at the plan's start and 45 days after the row. Installs and settings were ignored.

**Fix.** Each observation and install must verify for all the time in which it may stand. The new program is taken to learn a key in 45 days only if no setting may hinder that. A resolver that never validates needs no past.

**Tests.** `TestALaterProgramErasesNoFailureOfAnUndatedOne` and `TestUndatedCachesThatNeedNoNewProgramLeaveTheirClientSound`.

**Cost.** Drawn, partial or replaced installs always give the program a past, as does a possible hindrance to learning a key that it needs. A client of several such caches is `unknown`. The rule does not look at faults of the plan's sites or signer, at stolen keys or at mends.

This fix was wrong in those ways too, and [is gone](undated-program-was-predicted.md).
