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

## The fractions at model 5

The manual has a sizing table. These are the shares and thresholds behind it.

The nodes of `up` share its budget. The replicas get a quarter, but at most 1 GiB each, and the coordinators and the workers about half of the rest each. A worker whose part is too small for a run borrows those of others, who wait meanwhile. With more than four workers to a core nobody borrows. They then take turns, at most two for each core, and between its turns a worker drops what it has no room for.

`up` exits 3 at once unless the budget has 48 MiB for each replica and coordinator, 48 MiB for the workers together, and 16 MiB for each worker, or 6 MiB if they take turns. That is 448 MiB for the default nodes, and enough only for small runs. One node of each kind cannot be made fewer. So under 304 MiB each of those three gets 96 MiB, or the whole budget if that is less, provided that three quarters of the machine hold them all.

A node keeps inputs, prepared runs and results in one pool, only to save time. When the pool is full, what was used longest ago is dropped. The pool is a quarter of the budget and at most 256 MiB, and `rollcall_cache_bytes` shows how full it is.

A replica keeps its runs and reports in its file, and reads them when somebody asks. For a run that is not in use, it holds only a summary of about half a kilobyte. Beyond that it holds the last 20 MiB or so of its log, and the answers to recent requests. Tools such as `top` also count the pages of its file, which the system takes back when it needs them.

When more than four fifths of the budget is in use, a node takes the first of these steps that is open to it:

1. It empties the pool.
2. It interrupts the last run in line, which waits until those ahead of it have ended. Runs line up by urgency and then by age, so the first always comes to an end, and runs that fit one by one take turns.
3. It has the only run left try again on fewer threads, and on fewer shards at a time. A worker keeps the results that it has, and drops what it knows of shared caches, as often as need be. That can make a run many times slower.
4. It stops that run if even that is too much, and the report names the budget.

A command keeps to its own budget in the same way while it reads or writes a population, reads a run's records or verifies an export, and exits 3 if that does not fit. Reading takes about five times the size of an inventory's file, and ranking takes a kilobyte for each owner.

`backup` and `restore` hold a backup in memory if it takes at most a sixteenth of their budget. Otherwise they need room under `TMPDIR` for it and for its unpacked contents.

A coordinator computes the API's `verdicts`, `owners` and `diff`, and the replica only passes the answer on. If that coordinator fails, another goes on from the same byte. It takes as many at a time as it can afford: for `verdicts`, and for the other two together, one for each 256 MiB of its budget and at most eight. The others wait, and get status 503 if none has ended for a minute. One that does not fit alone is refused with status 409, and names the budget. That holds for `explain` too, which a replica replays. When memory is short, an answer that has already begun is cut off unless it ends within 3 s. A client is cut off if the next 256 KiB of its answer cannot be sent for 30 s. Over a fast link the system's buffers free room in larger steps, so read at least 100 KB a second. Backups have a line of their own, with a place for each 64 MiB and at most eight.

Writes are held to the budget too. Their bodies may take a sixth of it together, so the largest request needs 192 MiB. Those with large documents or inventories are checked one at a time for each 256 MiB, and at most eight. The others wait, or get status 503 if their bodies find no room. To read an inventory or apply an `update`, a replica needs about 250 bytes for each row of the whole inventory. If that does not fit, the write gets 503 while another is under way or half the budget is otherwise in use, and else is refused with 409. The command line does both on its own machine instead. Any write is refused if the budget lacks 500 bytes for each shared cache of an inventory. A client that takes over 30 s for 256 KiB of its request is cut off.
