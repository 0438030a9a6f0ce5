# A restart beside a full disk stopped the journal

42831560 has it too.

**Found by** a tester of [the fix for full disks](full-disk-stopped-the-journal.md), on real processes.

**How it showed.** An upload overfills one of three volumes, and the other two save it. One of those is restarted, and stays "catching up". Reads, backups and deletions exit 4 until the small volume grows.

**Cause.** A bare majority's room admits a write, so the third replica falls behind by more than it can save. A restarted replica counts only after the others have saved a marker, which the full one cannot do.

**Fix.** The full replica *pledges* the marker: it saves the leader's term, and until it restarts it takes part in electing no log that lacks the entry. A recovering replica's acknowledgement counts once a majority holds the entry and all others have pledged it. That also serves a cold start. It is point 26 of [the protocol's notes](../../internal/journal/replica/README.md#room).

| Other ways | Why not |
|---|---|
| Admit writes only by the smallest disk | One small disk would refuse all writes, and other files can fill it anyway. |
| The full one only confirms the leader, as for a read | A replaced replica that still runs then makes up a majority with it, and forks. `twins.pml` shows that, with `BROKEN_PLEDGES`. |
| It confirms, and counts as recovering from then on | Once it has room again, it could not stand in for a replica that has died meanwhile. This was modelled first, and dropped before those searches ended. |
| Pledges of a majority, and not of all | Of five, a silent candidate may hold a vote that the restarted one has forgotten. Two holders then lose their disks, the pledger restarts, and all elect a log without the entry. This was argued, and not modelled. |

**Checked first in the models,** with `PLEDGES`. `check.sh` now uses that for twins, for changes of members and for unsaved writes. With three replicas, two terms and two restarts there are 22 million states, with and without the check of progress, and with one restart and a slow message 19 million. None is wrong. A pledge by a replica that has seen a later term is. These bounds are too small to show that a pledge must not replace a majority's copy, which takes a third restart. A search with three was stopped unfinished, after 106 million states without an error.

**A wrong guess.** Pledges of the leader's own term seemed enough. But Raft sends a peer only a few pages past what it has counted, so a recovering replica never got through a long run of earlier, uncommitted entries. One of 500 schedules of `TestCrampedDisks` showed that. Such entries now always count, since Raft commits none of them by their count.

**Tests.** `TestARestartBesideAFullDiskStopsNoRead` draws restarts and empty disks among three and five replicas. `TestReplicasRestartBesideAFullFileSystem` has real files. `TestCrampedDisks` keeps a minority full through the simulation's storm, and passed 1,000 schedules. Three deliberate bugs are caught. On real processes with a volume of 16 MB, `runs` answered 0.1 to 3.2 s after a restart of one, two or all replicas.

**Cost.** A heartbeat to a full replica, and its reply, may have a few more bytes.

**Too narrow at first.** A tester of the fix emptied the full replica, whose volume then took no checkpoint. It never applied an entry, and so never pledged, since point 11 needs every disk to know of a commit. Now an empty replica pledges too, but is asked only by a leader that knows of a commit. That took every disk, so the empty one has lost its own, and is as if it had saved the marker before that. This was argued and simulated: the models let empty disks pledge already. `TestCrampedDisks` had exempted such a replica, and now empties some. See also `TestARestartBesideAnEmptiedFullDiskStopsNoRead`, `TestAnEmptiedFullDiskHidesNoLostMajority` and `TestNoJournalBeginsOnThePledgeOfAnEmptyDisk`.

**After a recovery** nobody knows of a commit, so no empty replica was asked, and one small volume stopped everything. A tester showed that on real processes. But all disks except the survivor's are lost by then, so an empty one is now asked at once. That alone would have been unsafe: the full replica may get a part of the recovered journal, and would lead with that once the two others had lost their disks. So a replica notes that its origin is a copy, and until its log has got past that it leads no majority of empty ones. This was argued and scripted, and not modelled. `TestARecoveryBesideAFullDiskStopsNoRead` and `TestAPartOfARecoveredJournalHidesNoLostMajority` each catch a planted bug.

**Reads with one of three down and one full** were tried, and stay open.

| Try | Result |
|---|---|
| A new leader answers from what it has applied, once a poll confirms it | A stale read. Its last entry may have been confirmed, or be on no other disk, and neither replica can tell which. `TestNoReadBesideAFullDiskGuessesWhatTheLostLeaderSaved` shows that, and the try is kept as a planted bug. So no rule serves every such read. |
| The same, only while all its unapplied entries are empty | It passes that test and the expected failure. On real processes plain HTTP then got 200, for 503 before. But `runs` still exited 4, since a command first needs the revoked keys from a majority that has read the journal. |
| The full replica gives its list once it has applied all that it holds | Not built. It looks sound, since any majority has a holder. But that replica must then admit callers by an old list, and `cluster revoke` must stop taking its answer for knowledge. A mistake there lets a revoked key in, for reads under two faults. The second try was dropped with it. |
| Once it is needed, the full replica takes the checkpoint without the blobs that do not fit | Both then answer reads, and Raft's rules are untouched. But it counts as caught up with 6 of 20 blobs, and can lead. In a script, the other one then lost its disk and the third returned, and all three ended with those 6. The script mends no blobs, but mending saves only those that a run names already. Dropped, since it trades confirmed data for reads. |

**Limits.** Every voter must answer, so of five, one that is down beside a full and a restarted one still stops the journal (`TestFiveReplicasReadWithOneDownOneFullAndOneRestarted`, expected to fail). The only way considered is the last in the table. Of three, one that is down beside a full one stops reads too, since a new leader must first commit an entry (`TestReadsOutliveTheLeaderBesideAFullDisk`, likewise). On real processes, `runs` exited 4 whichever of the two was down, and answered 0.8 s after its return. The leader and the full replica must run this release, and that one must be able to save a vote. If it has a log, it must have applied an entry. If it alone has the longest log, it must also be able to save an empty entry.
