# A copy of a member's folder let the last operator be revoked

Found by: a tester (operator's tools).

**How it showed.** With `members/operator.bak` beside `members/operator`, `cluster revoke operator` succeeded. So did revoking a replica that the majority needed.

**Cause.** Each folder's certificate was recorded under the folder's name, so the very key that was being revoked counted as another member's.

**Fix.** A certificate counts only under the name that it bears.

**What failed.** The first fix passed over such a folder. A tester of it found that a key from d138f83, whose folder had been renamed to make room for a new one, could then not be revoked at all. It is now an earlier key of its member.

**Test.** `TestACopyOfAMembersFolderIsNoOtherMember`, `TestAKeyInARenamedFolderIsRevokedWithItsMember`.

**Cost.** `cluster revoke` takes the member's name, and no longer that of a renamed folder.
