# A revocation during an upgrade stopped the journal

Found by: a review of the check for a quorum, and then real processes of d9cac0c3.

**How it showed.** With one of three replicas paused, `cluster revoke` of a second was saved, and left the journal without a quorum.

**Cause.** An older replica cannot be asked who can save an entry, and the command then counted only keys.

**Fix.** The command then asks each voter itself. Only those count that answer, have caught up, and report no trouble.

**Test.** `TestOnlyVotersThatCanSaveStandInForARevokedOne`.
