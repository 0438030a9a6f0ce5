# A fault test kept the mark of a restore that it had undone

**Found by** the fault test `TestNoReplicaStartsEmptyAfterAKilledRestore`, once, in CI.

**How it showed.** The repeat of a killed restore exited 3: "the cluster was restored before, and has run since".

**Cause.** The test was wrong. If a restore ends before it can be killed, the test removes the data folder and tries again. It left the member's mark, which then said "restored". Its coordinators remember the journal that the stage began with, so the replica, on its refused start, took that for the restored one. In a new cluster, which a restore needs, they would remember nothing.

**Fix.** Each try puts the mark back as it was. No assertion has changed. The cause was read from the folders that the failure left, and the failure was not provoked again. A second reader found the test as strict as before.

**Test.** The fault test itself. None was added.

**Cost.** None to the product, since only test code changed.
