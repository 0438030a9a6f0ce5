# One slow write refused a change

**Found by:** `TestChangesCanBeKilledAnywhere/add`, once in about 15 runs on a loaded machine.

**How it showed.** `cluster add` exited 3, since "the journal would lose its quorum". On real processes, a delay of 0.9 s in each sync of both followers gave the same words, in 2 of 2 runs. The test itself did not fail again in 24 runs, so its own failure was not traced.

**Cause.** A voter had 1.5 s to save an entry, counted from when the entry was made. That grows with the time of its last write, but an acknowledgement tells the time of the write before it. So after one slow write the leader counted on nobody, not even on the voter that had just made up its majority.

**Fix.** The 1.5 s count from when a majority holds the entry. A change still waits for each voter that is within them.

**Rejected.** Asking again after a refusal, as `revoke` does: each true refusal would take two seconds longer, and the rule would stay wrong.

**Test.** `TestAChangeCountsOnReplicasThatAreAsSlowAsTheMajority`, seen to fail before.

**Cost.** A voter whose disk hangs is given up later, by as long as the majority took.
