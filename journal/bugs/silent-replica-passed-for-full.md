# A silent replica passed for a full one

**Found by** `TestFullDisksRefuseWritesAndNothingElse`, once, with 24 of its clusters under the race detector.

**How it showed.** Two clusters refused an upload, although a majority had room.

**Cause.** While any replica is full, one that has been silent for two seconds lends no room. That is right for the leader's admission. But the proposer used the same count to refuse at once, with "the disk is full". So a pause of two seconds turned every write away, with advice that would not have helped.

**How it was traced.** The failure did not come back in four runs of all 24 clusters, on one, four and 32 crowded cores. With one of three disks small, the code has no other way to that error while the other volume has room. A build that pauses one replica's loop for 2.5 s failed four of those six clusters in that way, and each refusal that it printed named a replica with room that had been silent for 47 ticks. What paused a replica in the first run is not known.

**Fix.** A write is refused at once only if no majority would have room even with the silent replicas. Otherwise it waits, as for any other quorum. The same build then passed all six.

**Test.** `TestASilentReplicaIsNotTakenForAFullOne`.

**Cost.** With one replica full and another down, each attempt at a write fails after three seconds, and not at once.
