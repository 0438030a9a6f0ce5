# The least capacity, and searches that play little

**The problem.** `remedy` asked for the capacity that drops nothing, eleven times what the example has, since no large `go` with drops could be confirmed. Now one can, but it is the dearest rehearsal there is. On `halvard` with limits, one play took about 200 processor seconds, and a `go` has to stand in four. A pass against a root that drops nothing takes under a fifth of one play.

Figures are from single runs on four threads of a very busy machine, so counts of rehearsals say more than times.

## The search for capacity

It scales all short lanes together, from what they need, and then each alone. It comes down in strides of four and halves the last on a logarithmic scale, because the less capacity, the longer the play.

On `examples/storm` at a fifth of its size, with a limit of 0.5%, the north has 1,800 TCP queries a second. Dropping nothing takes about 17,000, and a `go` 6,413. Seven trials found that.

- Halving each lane's whole range afterwards took 20 more trials and gained nothing. Each lane now first tries one small step.
- The last few percent are the dearest: a thin `go` takes 8 to 16 lotteries, and was `undecided` on two of four other seeds. So `remedy` rounds up by as much as 12% in a large population.
- We first lowered spare lanes to their busiest day's mean. On the plan of `rollcall init`, that trial had not ended after a minute: it could still be a `go`, so months of floods were played. A probe without limits, which ends at a small budget, did not catch it, since only the lottery with the most that unknown resolvers could send was overloaded. The floor now includes that load, and the search takes 21 processor seconds.

## Spreading restarts

Editing a group's `restarts` cannot reach an inventory's rows, and would pass a promise off as a fact. So it is a mend, `spread_restarts`. On the storm it took 14 rehearsals, ten of them other seeds, and none had any overload.

## Playing less

| Change | Its own gain |
|---|---|
| Ask a root that drops nothing first, and play only a `go` | A trial of `halvard` that fails anyway costs a pass and no play. Where overload is the only trouble, it doubled the rehearsals and settled none, so it is left out there. |
| Screen dates on a part without overload | From 24 to 33 seconds a date to about one. The small part held 16 lotteries. |
| `stop_early`: a small budget, and no further lotteries after a phase that is no `go` | A failed trial of the storm took 15 seconds with those lotteries, and its neighbours without any 4. |
| Search as if nothing were dropped, and play the answer | On `halvard`, four `go`s on the way to the answer are not played. |
| Leave a large run's ten other seeds unplayed, and say so | Ten of eleven played `go`s. This computes less than before: the option is called a `go` only on the run's seeds. |

Release 2ef3e40e took 48 rehearsals and 1,479 processor seconds for `halvard`, and asked for 1,565 owners and 145,615 more queries a second. Played, mending owners is enough with the sites as they are: the estimate had overstated the storm. The search now makes 20 whole passes, about 15 small ones and one played `go`. That `go` took 400 seconds beside 285 for all the rest, so the aim of 30 seconds on 32 cores waits for a faster play.

## Stopping once it is decided

We then traced each search on inputs that nobody had tuned to. These are single runs on three cores, without a cluster.

| What the trace showed | Change | Its own gain |
|---|---|---|
| A trial held 16 lotteries for its first phases, although a later one was a `no-go`. That kept a phase's key free of later steps. | A trial's keys cover the whole plan, and it holds no lottery unless every phase is a `go`. | Up to 15 plays for each such trial. Not timed alone. |
| `sweep --earliest revoke` tried date after date, although `switch` was the `no-go`. | It stops at the first. | `random-322` at a thousandth: from over 20 s to 4.1 |
| `sensitivity` played the storm for each of 20 variations, and it added 5% to the worst minute. | A `no-go` with the run's load takes the run's harm of overload. | On `halvard`, 14 are a pass of 12 processor seconds, in place of about 85. The whole takes 754. This computes less, and says so. |
| `size` passed over every lower capacity if the overload that it had accepted already outran the probe's budget. | The probe has 50,000 events more. If that is too few, the search ends at once. | A lane that needs 450 was left at 506, and now gets 299. |

`remedy` on `halvard` gains from none of these. It takes 546 processor seconds: 310 for 21 whole passes and 14 small ones, and 232 for its one played `go`, which has four lotteries. All three cores were 97% busy. Playing that `go` beside the ten other seeds might save a tenth of the wait on many cores. It was not built, since the play would then get only a small crew.

`examples/storm` with a limit of 0.5% takes 166 processor seconds for `size`, and over 206 for `remedy`. Half of the latter goes to four lotteries on each of ten other seeds.
