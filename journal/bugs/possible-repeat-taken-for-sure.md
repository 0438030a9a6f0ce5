# A value that a merged update may have repeated was taken for sure

Found by: random histories of four dated updates, two of them under 2ef3e40e, held against runs that stayed on one release.

**How it showed.** A resolver was registered as `enforcing`, had an update about something else on day 32, and was seen with validation off on day 47. Carried over, it validated up to day 32. On either release alone it did not.

**Cause.** Format 2 does not show whether an update repeated a value. The carry-over held that it had.

**Fix.** Such a value is dated no later than it is known to have held, or than the plan's start. The time up to the next value is then in doubt.

| Histories | Validated only when carried over | Since |
|---|--:|--:|
| 6,000, with rising dates | 36 | 1 |
| 600, in any order | 7 | 5 |

From d9cac0c3 and 2c2f673d, none of 2,000 did before the fix.

The rest are traced in [a later entry](backdated-row-erased-a-history.md).

**Test.** `TestAMergedUpdateMayHaveRepeatedASetting`.
