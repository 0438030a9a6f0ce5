# A journal that spans continents

## The problem

An operator keeps replicas in far-apart facilities. With three replicas, and the operator and coordinators beside one, a rehearsal of 0.1 s took 26 to 37 round trips and `report` 13 to 22. At 600 ms nothing ended. With syncs of a second, no leader lasted.

## The roofline

| | Round trips | Why |
|---|--:|---|
| Who is revoked | 2 | A far replica must answer, and must first read the journal |
| A read | 1 | A majority must vouch for the leader |
| A write at a follower | 2 | To the leader, to a majority, and back |
| `report` | 3 | The first two |
| `rehearse` | 9 | Those, and three writes: register, claim and seal. New files are a fourth. |

A rehearsal's seals and steps already were one entry. Where the near replica leads, each write takes one less.

## What was built

| Change | Gain |
|---|---|
| A post is a stream of batches, each with a receipt (a43c3a81) | By itself: the leader lasts at 550 ms. |
| `AsyncStorageWrites`, with checkpoints, pages and `Shrink` aside too (67cd64dc) | The leader lasts with writes of 2 s, and a slow minority delays nobody. |
| Waits grow with measured round trips and write times; rivals yield | One election for a failover at 200 ms |
| A follower polls its peers itself | A read takes 1 round trip, not 2. |
| The nearest replica fetches the jury's lists over its open connections (b3f3d45f) | 2 round trips, not 4 or 5 |
| A command confirms once | Each further read takes none. |
| Lists are read ahead, and a look at the nodes is taken aside | With the mistake below about sessions: a rehearsal at 600 ms went from 21 round trips to 9. |
| Both lanes are kept open (d60cee3e) | The first write after a lost leader: 2.2 to 3.7 s before, 1.9 to 2.6 s after |

The middle rows were timed only together, and their gains are counted from traces of the calls. Single runs, on a machine with two to three times as many busy threads as cores:

| Round trip | `rehearse` before | After | `report` before | After | Sweep of 16 before | After |
|---|--:|--:|--:|--:|--:|--:|
| 80 ms | 26 | 11 | 22 | 3 | 61 | 11 |
| 200 ms | 37 | 6 | 17 | 4 | 80 | 11 |
| 600 ms | No end | 9 | | 3 | | 11 |

A second run of the finished code gave 10, 9 and 9 for `rehearse`, and 4 each for `report`.

On loopback, in three alternating runs of the package's benchmarks, over HTTP/2 on both sides:

| | Before | After |
|---|--:|--:|
| A write at a follower of five | 10 to 16 ms | 3.6 to 4.8 ms |
| A read there | 6.3 to 8.1 ms | 1.0 to 1.3 ms |
| A write on a lone replica | 0.7 to 1.2 ms | 1.0 to 1.5 ms |
| An upload of 50 MB | 1.2 to 2.5 s | 1.4 to 1.6 s, with 15% more memory |
| A write after losing the leader (HTTP/1.1 before) | 653 to 694 ms | 642 to 693 ms |

A stream describes its types to gob only once, which is the likely cause of the first two gains.

## Options that were not built

- **Several posts in flight.** It needs no new protocol, but their handlers race, and each reordered append costs a round trip.
- **Leases for reads.** They trust clocks.
- **Moving the lead to where the writes come from.** It saves one round trip a write, but operators in two regions would pull it to and fro.
- **Applying entries before they are on the replica's own disk.** A slow replica would answer sooner, but could count as caught up while its disk is still an old one.

## Checks

The spin model keeps what a replica knows apart from what it has saved. The rule holds with two terms and two restarts (35,819,568 states), and with one restart and a delayed message (21,192,758). Answering before saving, and counting the leader's unsaved entries, both fail. The poll is in the model only as its condition on terms, and point 21 not at all: both rest on the simulation.

The simulation delays each write and the news of it, and cuts the power in both gaps. 400 schedules each passed of the plain kind, with changes of members, with slips and with sieges, and 600 each at a distance, plain and with slips. Five new deliberate bugs stand guard.

`TestADistantLeaderLasts` has five replicas at 200 ms, 1% loss, one disk whose syncs take a second, and the fault test's load. Two runs of ten minutes held no election. In neither did the slow replica lead. It then kills or freezes the leader, which leaves a bare majority of quick disks. Since d60cee3e, 23 of 24 such losses were followed by a saved write within 3 s, mostly in 1.7 to 2.7 s. **One took 3.33 s, so that run failed.** Its election took the usual 1.4 s. The likely cause is repeated loss on a link that the bare majority needed, which the logs cannot show.

## Mistakes

- A leader with a slow disk went on committing with a voter whom the followers had already removed. The simulation found it, and it became point 21.
- `bbolt.Compact` commits its last values after it has released their pages. Once writes went on beside it, the copy was damaged. The new test for that found it, before it was used (13c8f3dc).
- A survey's answers from coordinators ended a command's session, since they do not say what they have seen.
- Allowing two round trips for a late heartbeat made failover too slow. With one, single followers forgot the leader for a moment twice in ten minutes, which calls no election.
- The simulation's audit compared sets of voters, and so raised a false alarm when a promotion and a removal led back to the same set. It now compares versions.
- The fault test tells writes from heartbeats by size. Streamed batches are smaller, so that fault would have missed small writes. Its relay now adds the difference.

## Open

- [Restarts](restarts-and-elections.md) and [the slow failovers](bugs/slow-disks-pre-vote-cost-elections.md) were taken up in [a second look](checking-the-distant-journal.md).
- `remedy` takes about twelve round trips for each trial, and most trials follow one another.
- A remap still holds up the loop's reads, once a file has grown by its own size and 1 GiB since it was opened.
- Loss was modelled in the relays, as a wait for TCP's timer. No real lossy link was tried.
