# A refused upload took the room that a deletion had made

**Found by** `TestFullDisksRefuseWritesAndNothingElse`, once, in CI on a crowded machine, with three volumes of 5 MiB and uploads.

**How it showed.** All blobs had been dropped and the other files removed. One replica still refused an upload of 100 KB for a minute. The other two had taken theirs.

**Cause.** An upload has many blobs on their way, and ends at the first refusal. The others went on waiting for room, for 3 s or more, although nobody wanted them. A deletion in that time let them in, behind the command that dropped them. So the journal was full again, and the last of three uploads found no room.

**How it was found.** About 4,000 reruns passed, and showed nothing. What helped was to count the blobs at the end of runs that pass, where there should be 3. Sixteen ran at a time on three cores:

| | Runs | With more than 3 blobs | Most |
|---|---|---|---|
| Before | 1,359 | 48 | 24 |
| After | 1,280 | 0 | 3 |

The volume holds about 27. Two more runs had been stuck for 55 s when the search was ended, and their files were read. In both, two replicas held blobs after the deletions, 23 and 12 of them. The third had fallen behind, with too little room to download those, and had not taken a checkpoint of its own. So the failure in CI may have been of either form.

**Three more causes** came from listing all that keeps a replica from its checkpoint. Each of these was then forced in a script, and kept a replica full for good.

| What the checkpoint waited for | Why that had no end |
|---|---|
| Raft's next piece of work | A lone replica has none. So a deletion during a backup freed nothing, even once that had ended. |
| The replica's own download | That waited for the room which the log took. |
| A backup, or a peer's download | Either lasts as long as its reader likes. At a leader, it also kept a full follower from being offered the deletion. |

**Fix.** A blob is not sent again once its caller has gone. A replica looks at its checkpoint every second. One that makes needed room waits for nothing longer than 10 s, which is point 27 of [the protocol's notes](../../internal/journal/replica/README.md#room).

| Other ways | Why not |
|---|---|
| An upload waits for all its blobs before it reports a refusal | Each refusal would take 3 s, and a client that hangs up still leaves them. |
| Any full replica ends its backups after 10 s | A long backup of a full disk would fail when it is needed most. So only a deletion ends one. |

**Tests.** `freeing_test.go` has one for each cause, and one for the backup that must not be ended. Each fails without its part of the fix. The test that found it is unchanged.

**Cost.** Beside a disk with under 16 MiB of room, a deletion ends a backup that is still being copied 10 s later, with exit code 4. A download begins again, and keeps the blobs that it has.
