# Restarting the replicas one at a time ended a long call with exit 4

Found by: a tester (core). [The rule that gives up a call that is dropped](readers-outgrew-the-budget.md) caused it.

**How it showed.** A dry run waited for its forecast while the replicas were restarted in turn. At the seventh restart it ended, although a majority was always at work.

**Cause.** A restart counted as a healthy node dropping the call, and two drops wrote a node off.

**Fix.** After a drop the node is probed at once. If it is down, the drop does not count.

**Test.** `TestACallOutlastsRestartsOfItsNodes`.

**Cost.** A call that itself ends each node that it reaches is now tried ten times on each, not twice. Without that limit it would never end.
