# A recovery during an upgrade stranded the replicas

**Found by** a tester of the operator's tools, on real processes of two releases.

**How it showed.** The new release's `cluster recover` exited 0 on a cluster that was partly upgraded. An old survivor then panicked at each start, or all replicas stayed "catching up" until every one was upgraded.

**Cause.** The recovery appends its commands without a leader, so it passed by the rule that holds a new format back until all replicas can read it.

**Fix.** They are written in the format that the log has reached, and at least in the last release's.

**Test.** `TestTheLastReleaseCanFollowARecoveryInAnUpgrade`.

**Cost.** None.
