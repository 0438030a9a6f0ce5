# Who conducts, and who is hired

## The problem

On workers of one core, [one of them conducted](where-the-time-goes.md), beside idle coordinators of eight. On 96 of those, `halvard`'s play took 8.6 s: 3.2 on the conductor between exchanges, 2.6 until the median troupe had been heard, and 2.8 more for the last.

**The limit** at 64 troupes is about 1.4 s. Each computes for 0.7. A plain round trip to the last of 64 workers took 5.5 ms, so 75 exchanges need 0.4. The conductor has 2 core-seconds of adding up between them.

All clusters here had 96 workers of one core and two coordinators of eight. Two clusters differ by a third, so only runs on one are compared. Equal seeds gave equal digests.

## A podium

Each coordinator holds a worker that is only ever briefed, joined to it by a pipe. So briefs, leases, routes and a successor's search are the code that workers have, and nothing moved. Taking the conductor out into a package, behind an interface for either host, would have needed a second way for each of those.

| Rule | Why |
|---|---|
| It conducts only if three quarters of its threads outdo an idle worker, by more in a small crew. | A worker's own troupe needs no network. Lone and large workers go on as before. |
| The leader's counts for less. | A play elsewhere outlives the leader. |
| Its plays are last in line for memory, and its failures do not count. | A worker can always go on, and the leader's runs must not pay. |
| It resigns where a worker would seat its own troupe. | A coordinator simulates nobody. It says if the exchanges were small, so that the worker need not find that out again. |
| A worker hands a crew of over ten to a far stronger podium. | After a restart, a play begins with the first worker to come. |

On one cluster `halvard` had taken 6.4 to 8.9 s, and now took 3.7 to 5.1, with 0.4 to 1.0 between exchanges. That includes the sums at the coordinators and quicker rounds. The podium alone, on one quiet machine of 32 cores, took turns with fdeb1905:

| Seconds, every run | A worker conducts | A coordinator does |
|---|--:|--:|
| `halvard`, 8 workers | 6.6, 5.6, 4.7, 4.7, 5.0, 4.5 | 5.7, 5.1, 4.8, 4.6, 5.0, 4.4 |
| Its `go` | 13.0, 11.4, 11.4 | 11.2, 11.1, 10.6 |
| `halvard`, 30 workers | 6.0, 5.5, 5.8, 5.3, 6.1, 5.5 | 5.6, 5.2, 5.5, 5.2, 5.3, 5.1 |
| Its `go` | 14.8, 13.1, 13.3 | 12.2, 11.9, 12.0 |

With 40 workers on a busy machine, a coordinator and four workers were struck together. The play stood still for 0.5 s if the conductor was killed and 1.7 if it froze, and for 0.5 and 0.6 if it was the leader. Each was tried once.

On 96 workers, killing the leader and ten of them added 0.5 to 1 s to `halvard`. But two runs of its `go` took 8.9 and 11.7 s, where calm ones of other seeds took 6.0 and 6.6. The leader had conducted the longest lottery. In the slower run that then went to a worker of one core, since two other plays had divided the last podium's worth by three. A play keeps a podium busy for far less than that. So each now counts as half, and the leader conducts only once its peers have two each. That was not timed again.

## Stolen time

On another cluster the podium gained little: 6.1 to 8.7 s. One coordinator's host took 70% of the time that it wanted. There the conductor needed 0.9 and 1.8 s between exchanges, and on the other 0.7. Workers were alike, and their speed in the rounds had not shown it.

| | `halvard` | A `go` | `twenty-million` |
|---|--:|--:|--:|
| Seconds between the median troupe and the last | 1.5 | 9.4 | 10.3 |
| With one of the 16 last that had lost most time before the play | 1.0 | 7.3 | 6.9 |
| The same, by how late a timer had woken them | 1.0 | 7.2 | 6.9 |

The same machines were worst for minutes. So each node tells the stolen share that Linux counts, and the leader ranks by it. A timer's lateness foretells as much, and would see a crowded container too, but a busy one-core worker delays its own timers.

With all this, and the rest of the work on rounds and sums, `halvard` took 3.2 to 3.8 s on machines where it had taken 6.3 and 7.7. Ranking by stolen time was not timed by itself. In three plays after it, the latest workers were mostly ordinary ones.

## Widths

| Troupes | 32 | 48 | 64 | 96 |
|---|--:|--:|--:|--:|
| Seconds until the median troupe, on the steady podium | 1.9 | 1.4 | 1.2 | 1.4 |
| Until the last | 3.9 | 4.4 | 3.7 | 4.2 |

Those are single runs of one seed. 96 had to hire every bad machine. On one machine, 128 troupes told 6% more points than 64 and computed 0.44 s each, for 0.69. So a crew is the quickest quarter of a cluster, but has at least 64 threads and gives each at least 16,000 resolvers. Beyond that, asking more workers should cost what it saves. [At full size the wider crews were slower](small-machines.md#attempts-at-full-size), so a crew has 64 threads again. fceacba8 has the wider ones.

A `go` waited for the lottery with the most load, which had 32 workers beside the records' 64 and twice their work. Now they have half each there, and on 480 threads it has 180. It also shares no worker with them.

Hiring ran at every brief, under the leader's lock, and took 9 to 15 ms among 1,000 workers on a busy machine. It now takes 1.1 to 1.4.

## Not built

- **A quicker way back.** The result takes 30 to 45 ms to reach the leader, mostly as JSON.
- **Casting during the censuses.** Of the first exchange's 0.4 s, all but 0.04 need the second at which the play begins.
- **A leader that gives way when its time is stolen.** It has little to do beside a play.

## Wrong guesses

- **That a coordinator's size tells its strength.** See above.
- **That a crew is best under its podium's own coordinator.** That saves a hop, but one machine then cues, decodes and adds up everything. It is preferred only up to 32 workers.
- **That collections stall troupes.** They are 1% of a worker's time.
