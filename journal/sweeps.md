# How a sweep's rehearsals share the workers

**Problem.** A sweep should make 2,000 rehearsals of the example an hour on 32 cores, which allows 58 core-seconds for each.
It made 1,529 to 1,806, and had never been run at its full length of 1,000.

## Does anything grow with the count?

We swept ten dates and 100 seeds with the example cut to 2,000 resolvers, so that all but the simulation would show.

| | After 10 s | After 20 s | At the end, 29.5 s |
|---|---|---|---|
| Rehearsals | 352 | 696 | 1,000 |
| `runs --all` | 0.07 s | 0.10 s | 0.10 s |
| The largest replica's memory | 97 MiB | 125 MiB | 149 MiB |
| Disk, all nodes | 132 MiB | 242 MiB | About 340 MiB |

The rate is steady, and the whole cluster spent 0.24 core-seconds on each rehearsal. Workers store nothing. A coordinator stores
90 KiB for each, within its budget of 512 MiB. Only the journal grows for good, by 32 KiB a run on each replica, since it keeps every seal.

## Options

`go run ./bench -runs 1 -sweep 30 sweep`, at 4070ab4 on 32 AMD EPYC cores, with the four designs in turn, three times.

| Design | Rehearsals an hour | Cores busy | Memory | A rehearsal meanwhile |
|---|---|---|---|---|
| Four in flight, each on all eight workers, date by date | 1,744, 2,054, 2,291 | 29.4 to 29.8 | 7.0 to 7.2 GiB | 2.6, 2.5, 2.0 s |
| The same, seed by seed (two loops swapped; not committed) | 1,842, 2,018, 2,128 | 29.6 to 29.7 | 7.1 to 7.4 GiB | 2.6, 2.5, 2.3 s |
| Eight in flight (two constants; not committed) | 1,762, 2,191, 2,268 | 29.8 to 30.1 | 13 to 15 GiB | 3.4, 4.3, 2.6 s |
| Each whole on one worker, 16 in flight (77abd46) | 1,815, 2,181, 2,261 | 27.1 to 28.5 | 19 to 20 GiB | 2.5, 2.0, 2.3 s |

The machine's own speed drifted by more than any design differs from another.

**Choice.** The first stayed, until workers had an automaton to learn. It was as fast, needed the least memory, and suited any number of workers and any size of population.
The target was reached by making each rehearsal cheaper: see [speed](speed.md).

## A second target

A sweep of dates and seeds should then be 2.5 times as quick as at 76e6ec1. Each worker now had a fixed cost for each rehearsal:
it learns the automaton, and plays the shared caches. On eight workers that was a tenth of their time.

The machine was busy, so we compare that cost's share of one profile, which the load hardly changes.

### Crews

Each rehearsal in the background goes to a part of the workers, and idle workers help the others (890fe8f).

| Design | Fixed cost in a sweep of dates | Learning in `backout` |
|---|--:|--:|
| Four in flight, each on all eight workers | 10.4% | 21.5% |
| Four in flight, with crews sized by the shards under way (not committed) | Not measured | 19.0% |
| Four in flight, with crews sized by the rehearsals in hand (not committed) | 8.3% | Not measured |
| Eight in flight, with crews twice that size | 6.7% | 17.8% |

With one rehearsal to a worker, the crew was idle while its leader solved or checked. It then helped others, and learned their
automata after all. With two, one fills the other's gaps. A cluster of fewer than 16 threads still computes two at a time for each coordinator.

The gain should grow with the number of workers, but we could not measure it. With 24 or 48 of them on the busy machine, nodes starved and
lost their connections. One such run did find a division by zero in a draft, on a coordinator that had lost all its workers.

### One automaton for a plan

Nothing that is learned depends on the seed or the population, so the jobs of one plan share it while it has room (c5f965b). In a
sweep of 12 seeds, learning fell from 11.3 of the workers' 245 core-seconds to 2.7 of 240, and the output was the same to the byte. A sweep
of dates with one seed gains nothing from this.

### What was left

| Idea | Why not |
|---|---|
| Keep a seed's drawn resolvers for its other dates | Drawing is 6%, and two million take hundreds of megabytes to hold and read back. |
| Leave out ids, owners and blocks | They are 2%, and the digests need them. A sweep's runs are ordinary ones, whose reports others reuse. |
| Share the census up to the moved step | The whole census is 13%, and resolvers must be played up to that step in any case. |
| Snapshots | Forking a resolver was wrong under overload: see [needless work](needless-work.md#forking-each-resolver). |

Sixteen dates then took 404 core-seconds, against 718 at 76e6ec1. That is 1.8 times, in one run each under different loads, and most
of it comes from the engine.

## Wrong guesses

- **That cores stood idle between rounds.** Four rehearsals in flight already keep 29 of the 32 busy.
- **That splitting and merging results was costly.** A rehearsal whole on one worker used up to a tenth less processor time,
  and lost that again in idle cores. A longer sweep might gain a few percent from it, for nearly three times the memory.
- **That the order mattered.** Seed by seed, the rehearsals that share a phase run at once, and each computes it. But a reused phase
  saves little, because resolvers are still replayed through it: see [amending](amending.md).

## Screening a grid

With `halvard`'s own capacities and limits, two dates took 136 processor seconds, and 24 with `--screen` (single runs on three cores). Both are a `no-go` either way, but the users at the limit fall from 2,380,227 to 2,286,118. A sweep of a TTL or a capacity is about that very difference, so screening is not the default.
