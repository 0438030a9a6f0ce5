# Founders with read-only folders begin again

Found by: a review of the packaged units, and a test on real processes.

**How it showed.** Three replicas could not write to their own folders, and all started with empty data folders. They began a second history, in which a revoked operator could write, and `backup --force` replaced a good backup with it.

**Cause.** Only the file `founded` tells such a start from the first, and they could not leave it. The packaged unit [now lets them](founders-were-not-called.md), so it takes a folder that is read-only for another reason. Each replica logs a warning about that.

**Fix.** None is possible once every node has restarted with empty data. Each then has the very files that it had at the first start, and hears the same from the others, so any rule that stops one start stops both. Refusing a read-only folder, or demanding a command to found the cluster, would break the documented first start. A coordinator that has kept running could tell the replicas, and does not: that was not tried, since it would not outlast a power cut.

**Test.** [The case](../../test/known/testdata/core/read-only-founders-begin-again/check) is expected to fail.

**Cost.** None.
