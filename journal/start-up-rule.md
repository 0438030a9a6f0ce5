# Surviving a replica with an old or empty disk

**Problem.** A saved step must never disappear, even when a replica returns with an old or empty disk. Raft assumes
that this never happens. Two replicas of three save a step, one of them forgets it, and it then elects the third,
which overwrites the step. The forgetful replica cannot tell, because an old disk looks like a good one.

**Choice.** Every start is suspect, and a quorum is a majority of caught-up replicas or all replicas. The six points
are in [the manual](../docs/internals/replication.md#the-start-up-rule). They are a filter in front of etcd's `RawNode`,
which is unmodified ("Add the replicated log with its start-up rule", 483c907).

The price is availability: with three replicas, one down and another restarting stops the journal. Each cheaper rule
below loses data, so five replicas are the advice.

## The model check

`internal/journal/replica/model/check.sh` with Spin 6.5.2. There are three replicas, and two entries unless stated.
States are stored as hashes (`-DHC4`), so a collision could hide one. A failing search stops at its first violation.

| Rule | Terms | Restarts | Delayed messages | States | Result |
|---|---|---|---|---|---|
| The whole rule | 2 | 2 | 0 | 8,054,127 | Holds |
| | 2 | 1 | 1 | 9,965,345 | Holds |
| | 3 | 2 | 0 | 50,972,739 | Holds |
| | 3 | 1 | 1 | 85,899,834 | Holds |
| | 2 | 2 | 1 | 269 million (28 minutes) | Holds |
| Plain Raft | 2 | 2 | 0 | 15,915 | Fails |
| Distrust only empty disks | 2 | 2 | 0 | 184,629 | Fails |
| Start without one replica | 2 | 2 | 0 | 117,057 | Fails |
| No point 1: ignore boot IDs | 2 | 1 | 1 | 130,287 | Fails |
| No point 2: keep counts across a restart | 2 | 2 | 0 | 8,994,562; with three entries 38,083,579 | **Holds** |
| | 2 | 1 | 1 | 10,993,683 | **Holds** |
| No point 3: count all votes | 2 | 2 | 0 | 114,952 | Fails |
| No point 4 for acknowledgements | 2 | 2 | 0 | 600,064 | Fails |
| No point 4 for reads | 2 | 2 | 0 | 154,954 | Fails |
| No point 5: the same term again | 2 | 1 | 1 | 53,391 | Fails |
| No point 6: caught up at the first append | 2 | 2 | 0 | 147,635 | Fails |

Point 2 is not needed for safety within these bounds. The library needs it: its leader never lowers what it believes a
follower holds, and without point 2 the simulation ends in Raft's panic `tocommit is out of range`.

**Not shown.** Three larger searches were stopped after about 18 minutes, unfinished and without a violation: two with
five replicas (over 100 million states each), and one with three restarts and three entries (about 200 million). Five
replicas rest on the simulation. The model has no checkpoints and says nothing about progress.

## Mistakes

- **The first model was too kind.** It passed without point 4. In it, a leader always knew each peer's earlier boot, and
  so stepped down at every restart. A real leader may never have heard from that peer. The model now only forgets that
  peer's counts, which covers both cases, and fails without point 4 as it should. The scripted tests for point 4 are
  built on that case, which 1,000 random schedules did not produce.
- **Lowering an acknowledgement, as the rule first said, is not enough.** Raft then believes that the follower holds
  less than it does, takes a late rejection for news, and sends everything again. With reordered messages each resend
  caused further rejections, and one schedule used 17 GB before it was stopped. The gate now drops rejections that it
  knows to be stale, and passes a lowered acknowledgement only if it tells Raft something new ("Simulate the cluster
  under seeded faults", b5ff271).

## Elections

Raft's own timer draws from a global source of randomness, which would stop a seed from replaying. It also waits a whole
timeout when it is known that nobody leads. Since each restart costs an election, the replica has its own timer.

Measured with `rollcall up --replicas 5 --coordinators 2 --workers 8` on a shared 32-core Xeon:

| Case | Result |
|---|---|
| Two rehearsals of 2 million resolvers, 56 s, with the load average reaching 81 | No election after the first |
| `rollcall runs` just after `SIGSTOP` to the leader, five times | 0.59 to 0.77 s |

The first version had two ways to livelock. Heartbeats queued behind an upload on a slow link, and a candidate gave up
before voters with slow disks could answer. Both were found by reading, and each has a test that fails without its fix
("Keep a leader through slow links and slow disks", ce00f01).
