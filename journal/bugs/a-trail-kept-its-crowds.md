# A trail kept the crowds of its old phase

**Found by** `TestReuseAndSideBySidePlaysChangeNoByte` with 500 cases, a quarter of an hour after trails had landed with the usual twelve. No release had it.

**How it showed.** Five of the 500 amended plans stopped with "the stored shares of the root's capacity are damaged".

**Cause.** Stored shares also list the crowds of denials, each within its phase. A trail's were decoded with the old end of the phase, and encoded again with an earlier one, which they no longer fitted.

**Fix.** `load.DecodeEndingAt` leaves them out. A play takes its crowds from the census anyway.

Reading that code again showed a second fault, which no case met. A trail named its leg by key, and a guessed play may put an unfinished leg under the same key. The missing shares would have been taken for a calm. The trail now has the hash of the shares that it needs.

**Tests.** `TestATrailMayHaveCrowdsBeyondItsPhasesNewEnd`, `TestATrailIsNotFollowedWithoutItsWholeLeg`.
