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
