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
