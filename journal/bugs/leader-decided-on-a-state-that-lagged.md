# A leader decided on a state that lagged

Found by: a check of the promises on real processes, with syncs that the kernel held up.

**How it showed.** During an upgrade, a leader with a slow disk let a real `revoke` through by the older release's gate, and refused a reversible step for good. With a hung disk, it counted on itself for the removal of a sound follower, and the journal stopped.

**Cause.** These checks were written when a leader applied each entry first. Since writes run beside Raft's loop, the followers can commit, apply and answer while the leader's own write is under way.

**Fix.** The ledger's veto says whether its answer rests on its state. Only a step with a date and a seal does, and the leader then waits until it has applied all that is committed. A change of members waits until the leader has applied the roll call, like everybody on whom it counts. Its list of revoked keys is then current too. A promotion that needs every voter's saved admission now needs the leader's as well.

**The other readers.** Reads go by Raft's commit index, and sessions by the index that they have seen. The formats in the leader's ledger can only lag to the side on which it holds newer commands back.

**Tests.** `TestALeaderWithASlowDiskVetsOnAllThatWasSaved`, `TestAChangeDoesNotCountOnALeaderWhoseDiskHangs` and `TestAnOlderReplicasIrreversibleStepIsWithdrawn`.

**Cost.** A change of members takes one write of the leader's disk. Under steady writes, a slow leader may answer an irreversible step during an upgrade with exit 4, where it would refuse it.
