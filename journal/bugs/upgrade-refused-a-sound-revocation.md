# Replicas of 2ef3e40e could not be revoked

Found by: a black-box test of the operator's tools.

**How it showed.** This release's `cluster revoke` said that it could count on none of three healthy replicas.

**Cause.** It asked them as the admin, whom that release does not tell its status.

**Fix.** It asks as a viewer, as the other commands that may meet an older release do.

**Test.** `TestReplicasThatTellTheAdminNothingAreCountedOn`.

**Cost.** None.
