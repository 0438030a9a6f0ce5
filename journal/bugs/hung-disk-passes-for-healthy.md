# A replica whose disk hung went on saying that it was healthy, and the leader

Found by: a tester (operating a cluster).

**How it showed.** With `fdatasync` held up for 40 s, `/healthz` answered 200, so an operator could stop a second replica.

**Cause.** The status was the last that the Core's goroutine had published, and that goroutine was the one that hung.

**Fix.** Once a turn of the Core has taken five seconds, the status has no leader and says that the disk does not answer.

**Test.** `TestAReplicaThatHangsDoesNotPassForHealthy`.

**Cost.** A replica also counts as unhealthy while it shrinks or installs a file so large that this takes as long.
