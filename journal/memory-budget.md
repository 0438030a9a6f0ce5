# One memory budget for a node

**Problem.** A long-lived node stopped healthy runs. Every cache was bounded by a count, such as 64 jobs, whatever their
size. With a budget of 64 MiB, the ninth of a series of equal runs was stopped for want of memory. And four runs that
each fitted never ended, because the guard interrupted the oldest, which had come furthest and began again a second later.

## Caches

| Option | Verdict |
|---|---|
| A budget in bytes for each cache | The sum must suit the worst mix, so most of it lies idle. Not built. |
| Weak pointers, which leave it to the collector | A value lasts only until the next collection, which comes many times a second. Not built. |
| **One pool in bytes, emptied before any run is touched** (92c6d81) | Kept |

Each cache keeps its count as well. With bytes alone, the reports of a sweep, which nobody asks for twice, filled the
pool: about 20 MiB more for each hundred runs.

The weight of a prepared job is an estimate, since Go cannot say what a value holds. A wrong estimate costs only time:
the guard measures the real heap, and empties the pool before it blames anybody.

## Runs

A run's need is not known before it is computed, so it cannot be reserved. Every run is let in at once. When memory is
short the last in line is interrupted, and waits until it is the first. Each run thus wastes at most one try for the
sake of older ones. The line goes by urgency before age, or an operator could wait behind a sweep.

A worker pauses less urgent work, so a run that waits for memory must not count as running, or each would wait for the
other.

A wrong guess: we held the solver inside a command to the budget too. A run with 64 sites, which 76e6ec1 finishes under
a budget of 96 MiB, turned out to hold 120 MiB, and was stopped. For a while it was exempt. Since recurring rows of
shares are stored once, that run fits, and the exemption is gone.

The first soak run read only the resident memory. It was level at about 120 MiB of 128, but so would a slow leak have
been, since the collector works harder near the limit. The row `soak` now also reads what the collections leave.

## A replica's ledger

**Problem.** The soak left coordinators and workers level, but a replica at 35, 66, 74, 78 and 84 MiB. A sweep of tiny
runs made it plainer: 31 KB for each run, so that 4,000 of them outgrew a budget of 128 MiB, and the collector then took
five times the processor time of the work. The heap profile had 43% in entries, 36% in packed reports and other strings
out of commands, 11% in seals and fingerprints, and 7% in Raft's log, which is bounded.

| Option | Verdict |
|---|---|
| Move only the reports to the disk | It removes under half of the growth. Not built. |
| Keep each run's state, and move its entries and reports | About 4 KB for each run would stay. Not built. |
| Store an index and counts of references, and keep nothing | An older replica would carry those records along without updating them, and its deletions drop by other rules. Not built. |
| **Keep a summary of each run, made anew at each start** (f7bd9cf) | Kept. It is about 0.4 KB, and no record changes. |

A deletion must know what every other run needs, and the replica does nothing else while it applies one. Reading them
all would take a second for 4,000 runs, and cost an election. So a summary has a 64-bit hash of each record that its run
refers to.

A command never reads the cache. It decodes its own copy of a run, which stays until the next checkpoint, so an eviction
cannot change an outcome. A read that fails looks like a missing record, and a missing fingerprint would let a wrong
report through. So the first failure sticks: the command gets no answer, nothing more is written, and the replica stops.

That left two places where the whole state was in memory at once: a checkpoint on its way to a replica, and a backup.
The first was the worse, since a replica in a small container could never have come back. Downloading into a new file
would have meant copying all blobs. The state has two places in the one file instead. The file's format says which is in
use, so that an earlier release refuses it and does not start with an empty ledger.

These figures are for sweeps of the example's plan on 2,000 resolvers, with three replicas that each had two cores and
128 MiB, on a shared machine. Each is from one run.

| | Before (4024f06) | After |
|---|--:|--:|
| Live heap after 1,000, 2,000, 3,000 and 4,000 runs, MiB | 43, 73, 102, 142 | 16, 24, 23, 28 |
| Own memory of an empty replica that catches up with them, at most, MiB | 244 | 19 |
| `runs --all`, s | 0.5 | 0.4 from the cache, and 0.8 to 1.5 without |
| `report` and `journal` of one run, s | 0.07, 0.05 | 0.05, 0.03 |
| `delete` of one run, and of all, s | 0.6, 1.1 | 0.5, 1.9 |
| `cancel` of all, s | 0.2 | 1.3 |
| The soak's replica, for each hundred runs, MiB | 35, 66, 74, 78, 84 | 22, 41, 46, 45, 45 |

Cancelling is the price: it marks every run of a sweep, and so reads them all. The mapped pages of the file grow as they
did, to 125 MiB with those of the program, and the system can take them back.

A wrong guess: adding clients to the simulation seemed unable to weaken it. But they thinned out the story behind one
deliberate bug, which then survived a thousand schedules. Copies of answered writes are now held up on purpose.
