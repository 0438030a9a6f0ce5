# Deriving a row predicted whether an undated program could fail

Found by: trying to break [the fix before](undated-program-was-tried-at-two-instants.md) through the command line.

**How it showed.** A row that named a new program erased the undated one's failure, if the root was out or withdrew the key soon afterwards, or if the failure was one of an algorithm or a stolen key. A client of several undated caches that were permissive, or had drawn installs, lost its `go`.

**Cause.** An undated program got a past only if `mayLackSigner` foresaw a failure. That was a second model of a resolver, which knew nothing of the root. It existed to keep clients under 255 courses.

**Fix.** It always gets a past, as of the plan's start. A new program now [costs three courses](../bounded-gaps.md), however long its gap.

**Tests.** `TestNoPlanLetsALaterRowEraseAFailure`, `TestUndatedCachesThatNeedNoNewProgramLeaveTheirClientSound`.

**Cost.** A wrong guess at a program counts for the past. To correct it, give the right one without a date.
