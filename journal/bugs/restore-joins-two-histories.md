# Replicas that were restored from different journals formed one cluster

Found by: the review of d138f83.

**How it showed.** All were healthy, and gave different decisions for one run.

**Cause.** A restore kept the backup's terms and indexes, which Raft takes for proof of one history.

**Fix.** A restore records the backup's cluster and last entry, and each message carries them. A replica ignores a peer
from another cluster's backup, logs that, and tells its clients. An empty replica takes its leader's origin.

**What was guessed wrong.** The cluster's name alone is not enough. A newer backup of the same cluster forks from a
history that has grown from an older one, so that is refused too. A tester of the fix found that the older of two backups
need not even begin the newer: a data folder that is put back from a copy goes on under the same name. So the origin
also has a hash of the backup's file, and only equal origins join.

**Tests.** `replica/origin_test.go`.

**Cost.** One more record and message field. Replicas that an earlier release restored have no origin, so a fork that
they already have is not found. All replicas of a new cluster must be restored by one release, and from one file.
