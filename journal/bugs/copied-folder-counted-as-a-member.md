# A copy of a member's folder let the last operator be revoked

Found by: a tester (operator's tools).

**How it showed.** With `members/operator.bak` beside `members/operator`, `cluster revoke operator` succeeded. So did revoking a replica that the majority needed.

**Cause.** Each folder's certificate was recorded under the folder's name, so the very key that was being revoked counted as another member's.

**Fix.** A certificate counts only under the name that it bears.

**Test.** `TestACopyOfAMembersFolderIsNoOtherMember`.

**Cost.** None.
