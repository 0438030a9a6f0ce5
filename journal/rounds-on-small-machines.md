# Rounds on small machines

## The problem

On 491 workers of one core, [1.4 s of `halvard` was not the play](where-the-time-goes.md), against a limit near 0.3: two censuses 0.3, the leader adding them up 0.43, the verdicts 0.36, and the command with the journal 0.3. The whole rehearsal was to take 2.8.

A worker's own work is small. Its two shards take about 13 ms in the first census, 26 in the closer one, and 85 for the verdicts, or 150 at worst. The rest is waiting.

## Adding up a census

The first census is 1.2 million entries with 33 million tries, and takes 0.7 processor seconds on one thread and 1.1 on eight. The closer one takes a third of that.

| Option | Result |
|---|---|
| Add the sheets up at the relays | Impossible. Entries hardly ever coincide: a relay's 2,132,806 bytes became 2,132,191. A sum by the second would be far larger. |
| A quicker count: no copy of each series in each tile | 0 to 8%, within the noise. Not kept. |
| Also no branch for each try, by grouping series by their tries in a tile | 0 to 20%, for 40 more lines. Not kept. The count is only 45% of the time. |
| Tiles of a half or a quarter, to fit the cache | 10 to 30% slower |
| Tally only the lanes that may be short, and the figures beside the play | Not built. One machine would do a quarter of the work twice. |
| **Each coordinator takes some sites' columns** | Kept. See the figures below. |
| **A series' length in periods** | Kept. 8.7 MB became 7.1, and 9.8 became 8.3. |

The leader needs no timeout for a helper: once its own columns are done it begins on the others', and the first answer counts. A frozen helper costs only that work.

At first all got equal parts. With two coordinators the helper then began 50 to 60 ms late, since its 4 MB had to get there, and the closer census gained nothing. Now the leader takes twice as much.

## The tail of a round

| Change | Why |
|---|---|
| A relay passes sheets and errands' answers on as they come | It had held 2 MB until its last worker answered, and then merged them for nothing. |
| Idle workers repeat the last shards once they have twice the threads for that | The hedge waited for three ticks or more, which is longer than a census. It gives out 2 to 10% more shards. |
| A round with few positions goes to all coordinators | One of them sent 32 copies of a task of 1.8 MB. |
| Rounds beside a play leave out small workers with troupes | A round on the same core holds up each cue. |
| A worker of one core looks at the network every 2 ms | Go does so only every 10 to 20 ms while it computes. |

The repeat first applied to any cluster, and had three workers compute a shard twice. It now needs 16. It also left a stalled worker of `twenty-million` alone for 0.25 s, since 77 shards were too many for 47 idle threads. So a rest of under a 32nd is repeated too.

For the network, a process that computes on one processor answered a message after 13 to 14 ms in the median. With a short sleep after each half millisecond that was 0.25 ms, but it slept for half of its time, since each sleep lasts a millisecond. Waiting for a byte through a pipe once a millisecond gave 0.9 ms, for 1.2 to 1.9% of the time.

## Verdicts during the play

`halvard`'s last drop comes 0.55 s before the end of a play of 5.9 s, and `twenty-million`'s 2.8 s before that of 20. So the verdicts begin when a TTL has passed without a drop and no later phase is short. Further lotteries were already judged so.

Their blocks would be stored under the phases' keys, whatever the shares. A reader checks the digest, but would compute them all again. So the workers hold them back until the leader says that the task was the right one.

An inventory's verdicts are not presumed, since the leader keeps their tallies for the next update. Nor are they on fewer than 16 workers, whose cores are busy with the play.

## Figures

These are every calm run of `halvard` on one cluster of 96 workers of one core, under two coordinators of eight cores. The builds took turns. The first run of each was cold.

| Seconds | 2e2a6d3a | c385dd49 |
|---|--:|--:|
| The first census | 0.40, 0.13, 0.35 | 0.26, 0.08, 0.08, 0.06, 0.07 |
| Adding it up | 0.22, 0.23, 0.19 | 0.26, 0.30, 0.19, 0.15, 0.18 |
| The closer census | 0.32, 0.30, 0.24 | 0.19, 0.14, 0.13, 0.12, 0.12 |
| Adding that up | 0.08, 0.09, 0.09 | 0.11, 0.09, 0.06, 0.06, 0.09 |
| From the play's end to the verdicts' | 0.63, 0.63, 0.53 | 0.25, 0.37, 0.38, 0.35, 0.31 |
| From there to the seal | 0.05, 0.08, 0.05 | 0.06, 0.09, 0.05, 0.04, 0.07 |
| **The medians together** | **1.64** | **0.90** |

- **One helper shows no clear gain.** It gets a third of the columns. Four would get two thirds, but have not been timed on real machines.
- The changes to the tail were not timed singly, and the play had changed too. So it is not known by how much the presumed verdicts slow its last exchanges.
- On one machine only the sheets' form differs. Four workloads' tallies gave the same censuses, in the same processor time within the noise.

## Looked at, and left

- **The command and the seal have no poll or tick on their way.** About 60 ms pass before the claim, 20 in the seal and 30 to 50 after it. A job takes 4 ms to build.
- **Merging tallies** takes 0.2 processor seconds for 250 parts of 8 MB in all, and half of that while they still arrive.
- **Setting a worker up during the play** has little to gain. A cold automaton costs a few milliseconds for each shard. A shard of forwarders takes 90 ms cold and 16 warm, but that is their caches' histories, which depend on the shares.

## What stands in the way

The two censuses and their sums follow each other, and the cast follows those. The closer look's views, and the second at which the play begins, each come from the step before.
