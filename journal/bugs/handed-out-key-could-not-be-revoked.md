# A key whose folder had been moved away could not be revoked

Found by: a tester (operator).

**How it showed.** After `members/alice` was moved to her laptop, `cluster revoke` knew no such member. Issuing the name again and revoking it succeeded, and left the laptop's key valid.

**Cause.** The only record of a key was the certificate in the folder that is handed out.

**Fix.** The authority records each certificate as it issues it, and any that it finds in `members/`.

**Test.** `TestAKeyCanBeRevokedOnceItsFolderIsHandedOut`.

**Cost.** A key that an earlier release issued, and whose folder is gone, is known again only once its `cluster.json` and `cert.pem` are put back.
