# Every restart listened again

Found by: the fault test.

**How it showed.** On a crowded machine, `TestMonitoring` had no step acknowledged in 12 schedules. The journal answered for about 5 of those 130 seconds.

**Cause.** The [fix for a second history](first-replicas-began-again.md) made each start listen for 2.5 s. Once most replicas have restarted, an election needs all of them, and the schedules seldom leave all of them alone for so long. The test usually passed on a step from before its first fault.

**Fix.** Only a folder that may be from an image calls for listening. A replica that has listened writes `.pulse` beside its certificate once a second, with the file's inode, the time and the roster's version. A start does not listen if that is under 10 s old, and is no copy. The test is unchanged.

**Test.** `TestAMereRestartNeedsNoListening`, `TestAPulseCountsOnlyInItsOwnFolderAndForAMoment` and `TestAReplicaIsAssuredFromItsListeningUntilItHearsOfALaterRoster`. With the load held back until the first fault, on 32 cores at a load of over 100, the 12 schedules acknowledged 0, 0 and 0 steps before the fix, and 35 and 36 after it.

**First attempt.** Peers vouched for a replica that had just listened. A power cut leaves no witness, so that gave 6, 0 and 4 steps. It was dropped.

**Cost.** One small write a second, not synced. A snapshot of a whole file system passes for the folder itself if it is put back within 10 s by the machine's clock. A read-only folder, and any system but Linux, still listens at each start.

A black-box test of the fix showed one more cost. Removed founders that have booted from images unheard, and so already run a second history, go on with it after a quick restart. Before, that restart gave the later replicas another 2.5 s to stop them.

**Undone.** The pulse [let founders fork](quick-restart-let-founders-fork.md), and is deleted with its tests.
