# A plan ended before a larger ZSK had reached the caches

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** A plan that ended four hours after it published a larger ZSK was a `go`. Five days later it was a `no-go`.

**Cause.** `ends-too-soon` looked only at the steps.

**Fix.** A key set that is larger than any which has reached every cache is a change too. A roll like an earlier one is not.

**Test.** `TestAZoneSigningKeyIsTheLastChangeIfNobodyHasMetSoLargeASet`.

**Cost.** None.
