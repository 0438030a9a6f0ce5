# An old client took no backup during an upgrade

Found by: a check of the promises on a cluster of two releases.

**How it showed.** From the first write in a new log format until the clients were upgraded, `backup` exited 2. Clients came last, so a nightly backup failed just when it was most needed.

**Cause.** The client verifies a backup by replaying it, and threw away one that it could not replay.

**Fix.** It now keeps a later release's backup if the checksum is sound, and says that it is unchecked. Such a file replaces no other backup. A client of 42831560 cannot be changed, so this upgrade begins with the client that takes the backups: a new one reads the old format.

**Rejected.** A replica could dress its state up as the older format for an old client. That client would then find broken hashes in any entry with a new field, and the old release would restore the file and apply the wrong rules to it.

**Test.** `TestALaterReleasesBackupIsKeptButReplacesNone`.

**Cost.** None.
