# Restarting the replicas one at a time ended a long call with exit 4

Found by: a tester (core). [The rule that gives up a call that is dropped](readers-outgrew-the-budget.md) caused it.

**How it showed.** A dry run waited for its forecast while the replicas were restarted in turn. At the seventh restart it ended, although a majority was always at work.

**Cause.** A restart counted as a healthy node dropping the call, and two drops wrote a node off.

**Fix.** It now takes ten.

**Test.** `TestACallOutlastsRestartsOfItsNodes`.

**What failed.** The first fix probed a node after each drop, and excused the drop if it was down. A tester showed that under `up`, which holds the port, the new process answers that probe.

**Cost.** A call that every node drops is tried ten times on each, not twice. Without a limit, one that itself ends each node would never end.
