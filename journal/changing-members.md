# Changing the members

**Problem.** A new replica, coordinator or authority took a restore into a new cluster, and new files for everybody. Two empty replacements beside one survivor went on without a word.

## Replicas

Raft has changes of membership, but trusts disks. Under [the start-up rule](start-up-rule.md), "all replicas" is a quorum, and an old disk has an old idea of who those are.

| Option | Outcome |
|---|---|
| Raft's single changes alone | Forks once three have grown to five. A and B return with disks from before, and C was cut off all along. They are "all replicas", with only two bad disks of five. |
| Every change waits for every voter | Closes that, but a dead replica could never be replaced. Only a vote that raises the number of bad disks borne needs it (point 9). |
| "All replicas" includes learners | Closes a second fork, in which C holds E's promotion without knowing of its commit. But a learner that never started would block each cold start. Only a learner whom the candidate's own log promotes is needed (point 8). |
| Growing from one replica | Refused. A disk that names one voter is a quorum by itself, whatever has happened since. |

`model/members.pml` finds both forks when the rule is left out, and none with it: 2.5 million states for growth to five with two old disks, and 1.6 million for a promotion and two removals. It treats an election as one step, and leaves boots and slow messages to `startup.pml`. The simulation has both together.

One case has no answer inside the log: removed replicas that return empty, beside a member with an empty disk, look like a first start. Point 10 uses the cluster file against that, and `remove` revokes their keys. It remains an assumption that removed replicas stay off.

A removal could also stall a cold start. The replica with the longest log may not know that the removal is committed, and so wait for the removed one. Each message therefore names the sender's last committed roster.

A wrong guess: the simulation's audit first demanded a majority of the new voters for every entry after a promotion. Raft commits the entries that travel with a change by the old voters. That is safe, since the two kinds of majority always meet.

## Who learns what

Coordinators are in the same roster as replicas, so that one version orders all news. A member takes it from the quorum that already tells it who is revoked, and needs a majority of the size that it last knew. Believing the size that the answers claim would let two stolen keys pose as a cluster of two. The price is a new file for a member who has slept through a halving.

## The authority

| Option | Outcome |
|---|---|
| Hand out the new `ca.pem` first, and new certificates in a second pass | Two passes over every machine, in a fixed order. |
| Keep the trusted authorities in the journal | A client with old files cannot verify the replica that would tell it. |
| The old authority signs the new one's certificate, which travels with each member's | Chosen: one pass, in any order. Existing authorities forbid intermediates, so members check that signature themselves. |

Nodes take on new files while they run, because restarting all replicas is a cold start, which needs every one of them. The overlap ends with an ordinary revocation, of the old authority's key.

## A lost majority

A restore from the survivor would have worked, but gives everybody new files and says nothing of the loss. A recovery instead begins a new era of the same cluster. Its notes and revocations are appended to the survivor's log offline, so there is no moment at which the cluster answers without them.

## Measured

In `TestNoWriteWaitsForAChange`, on 32 cores shared with other work, the longest of about 150 writes took 0.38 s and 0.57 s in two runs. A third took 2.7 s, because the test's relays refused the new authority until `cluster rotate` had ended. They now trust it at once.

## Can the fault test fail?

`TestTheFaultTestCatchesEachBug` builds the binary with one planted bug, and demands that the fault test fails for that reason. All 24 were caught, each in one run on two cores.

| Test | Bugs |
|---|---|
| `TestApprovals` | One approval is enough. An approval counts that is one's own, of another reason, taken back, revoked, or from before an amendment or a new seal. An outdated seal is approved. A planner writes to a real rollover, or to a colleague's run. |
| `TestTheRulesOfAChange` | A learner votes before it has started. The fifth votes behind a voter's back (point 9). A removal loses the quorum. The old authority, or an approval, outlasts a rotation. |
| `TestRecovery` | Founders with empty disks begin again (point 10), or go on beside a survivor (point 11). The recovery takes the first survivor, leaves the missing steps out, uses the lost versions again, or forgets a revocation. An old disk, an old key or an approval outlasts it. |

The old disk went uncaught at first. The test gave `--data` twice, and took the complaint about that for the refusal.

Four bugs were long caught only inside the process, on the guess that the relays cannot pick out single messages. They can, by an entry's text. Eight more came with the tests of shares and monitoring.

| Test | Bugs |
|---|---|
| The stories of `halfway_test.go` | Points 7 and 8, and a cold start that waits for a removed replica |
| `TestTheRulesOfAChange` | A stranger's endorsement |
| `TestFairShares` | One line for all operators. [Places go by sweeps.](bugs/many-sweeps-took-most-of-the-work.md) |
| `TestMonitoring` | A replica without a leader is healthy, a probe learns too much, a run lacks its place or its workers, a lack of workers is hidden, and no write is timed. |

Point 7 alone cannot be seen from outside: Raft has the same rule, and drops the second change, which the command repeats. Its planted bug lifts both.

The fault test also found two real bugs: [idle coordinators](bugs/coordinators-idled-after-a-recovery.md) and, on two cores, [a stranded client](bugs/quick-removals-stranded-a-client.md).
