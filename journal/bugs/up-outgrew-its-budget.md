# The nodes of `up` got more than its budget

Found by: reading the code against the manual, in `upkeep/s26-up-outgrows-its-budget`.

**How it showed.** With 48 MiB, the three nodes of the smallest cluster got 144. A node that was added to a running `up` came on top of the budget.

**Cause.** Three processes cannot work in much less than 96 MiB each, so they were given that. Shares were fixed at the start.

**Fix.** Under 304 MiB, the smallest cluster runs in one process, which has the whole budget. An added node takes its share from the coordinators and workers, which start again with less. If they cannot spare it, it waits, and `up` says so. Replicas keep their shares, since a restart beside one that is down could stop the journal.

**Failed attempts.** Refusing small budgets broke uses that had worked. Dividing 64 MiB among three processes made runs about four times as slow, in each of four divisions: every process spends about 10 MiB on itself, and its collector then never rests. One process was still twice as slow, until shared caches reused their players, which had been 44% of all garbage.

**Cost.** The nodes of such a process end together, and share the replica's log. A run that needed the excess now stops for memory. An addition interrupts the computing as a restart does.

**Regression.** The fix took a coordinator in the shared process for an added one, and said at each start that it was not started. A test of the real program found it. All the nodes of a process now count as started.

**Second regression.** Shares only shrank, so replacing a node left the workers short, and a run that had fitted stopped. The same testing found it. After a removal the budget is now divided again, which restarts the coordinators and workers.

**Test.** `TestARemovedNodeLeavesItsShareToTheOthers`, `TestNodesThatShareAProcessAreNotSaidToWait`, `TestTheSmallestClusterKeepsToASmallBudget`, `TestAddedNodesShareTheBudgetOrWaitForRoom`, `TestAnAddedNodeLeavesTheReplicasTheirShares`.
