# Work that a search need not do

**Problem.** On the reference workload with a limit of 0.5%, `remedy` and `sensitivity` should each take 20 s on 32 cores, which is
about 600 core-seconds. `remedy` took 3,540. `backout` on 64 steps should take 5 s.

We logged every rehearsal of a search with its margins and its processor time, and profiled the whole. The machine was busy, and the
engine was getting faster meanwhile, so the counts of rehearsals are firmer than the core-seconds. Each figure is from one run.

## `remedy`

| Design | Whole rehearsals | Core-seconds | One plain rehearsal then |
|---|---|---|---|
| As it was (0008caa) | Not logged; 55 with the screens | 3,540 | Not measured |
| Records kept, levers side by side, luck learned once (an early form of ab48fa1) | 22 | 1,446 | 50 |
| Smaller screens and the new solver, with which owners alone suffice (576cb7e) | 19 | 976 | 25 |
| Mends drawn without allocating (c08a698), on a cluster of eight workers | 19 | 687 | Not measured |

- **Records.** Workers kept no blocks for a search's trials, so each phase that it read was replayed from the plan's start: five
  replays for one look at a trial. A trial that will be read now says so in its name (13ec656). A field in the ledger would have
  needed a new format, for what is only a hint.
- **Luck.** Each lever found the least for one seed, and then spent four rehearsals to learn that others need more. In a large
  population the mixture now begins with the margin that the owners' search came to.
- **Screens.** A date is tried on 25,000 resolvers, and only as far as the era that is in trouble. A whole plan cost 9 core-seconds with
  100,000, and 2 with 25,000.
- **Side by side.** This saves no processor time. It fills the gaps in which one search reads records, or waits for the solver.
  Each lever counts its own allowance, so no option depends on timing.
- **Mends.** With 1,861 mended owners a rehearsal took 54 core-seconds, against 25 without. Every promise went to the heap, and both
  the census and the count of promises drew schedules that they never read. It now takes 29, and gives the same report.

Of the 19, ten are the other seeds that an option must pass, and four more show how much margin it needs. One tried capacity,
which is now left out where a phase fails before any query is dropped (6383c96). The option was a go with each of ten further
seeds, 101 to 110.

## `sensitivity`

It makes 23 whole rehearsals: four seeds, two for each of eight assumptions, and three in search of a turn. The screen was about 90 more
of 50,000 resolvers each. A small rehearsal is dear for its size, since its load is counted without sampling and solved like a large one's.

The screen now judges 20,000 resolvers against the run's own cut-offs, in one pass and without the cluster (ca81589). That takes about 20
core-seconds in all. The search takes 645 on a cluster of eight workers. Seven of the eight assumptions that it chose move the worst
minute by more than chance. The eighth, the caches' outages, is within chance.

### Keeping the results of groups that a variant leaves alone

Another group's records stay the same only if the cut-offs do. They did in 5 of the 19 variants, since nearly any change moves the load
in the storm a little. The other groups' census could always be kept, but it is about a seventh of a rehearsal. So we estimate a gain of a
fifth, for which a task would have to name shards and a coordinator keep results by group. It was not built.

## `backout`

It makes eight rehearsals, which replay the plan's beginning 4.1 times over between them. At a twentieth of the size they took 153
core-seconds, and 117 when followed for only an hour. So three quarters is history that the run itself has been through.

The comparisons run beside the next rehearsals. At full size, the verdicts are four fifths of the cost, the census an eighth, and
the solver, the check and the comparisons together about a twentieth. So leaving out `needed`, or the check of the shared history, could not
matter. Nor does keeping the run's own results help further. Its phases are reused already, but a resolver must still be played through
them to reach its state.

### Forking each resolver

We built this in the engine (43f70b4, removed in 4d8ad6d). Each resolver is played through the run's plan once, in both passes, and is
copied into each branch at the first phase whose key differs. Its `BenchmarkBackOuts` rehearses the eight branches both ways, once.

| Resolvers | Core-seconds apart | Forked | Branches whose reports differ |
|---|---|---|---|
| 100,000 | 46 | 27 | 0 of 8 |
| 600,000, before the two changes below | 181 | 93 | 0 of 8 |
| 100,000, with a hundredth of the capacity | 184 | 211 | 8 of 8 |

It nearly halves the cost where little is dropped, but it is wrong under overload. A resolver looks ahead: it holds the list of its risks
for the whole plan, and one that is waiting has already drawn the second in which it will get through. The copy keeps the trunk's answers.
We did not trace the differences further. To be right, every rule that looks ahead would have to say so and look again after a fork, shared caches
would have to be forked too, and the cluster would have to compute several runs in one round. Half of the present cost would still be
over the 160 core-seconds that 5 s allows, so we removed it.

### Waiting less for memory

The automaton of 64 steps has 16,000 nodes and fills its 24 MiB. A third of the time went into finding nodes and edges, nearly all of it at
the first read of each. Each row gives two rehearsals of 600,000 resolvers, run beside the design that it is compared with.

| Design | Core-seconds before | After | |
|---|---|---|---|
| One table for the nodes of all classes, in place of 256 buckets for each (8803bce) | 44, 45 | 42, 41 | Kept |
| Four times the room, with more buckets | 45, 47 | 47, 47 | No gain |
| Draw a whole shard, and play like resolvers together (5c50b97) | 39, 42 | 37, 36 | It took `halvard` from 21 to 24. |
| Line them up from their settings, in plans of 16 phases or more (a6b2eac) | 44, 45 | 38, 38 | Kept |

Neither of the two that we kept changes a byte of `backout --json` at full size, where sites are overloaded.

| `backout`, in core-seconds, side by side without a cluster | 76e6ec1 | Before these two | After |
|---|---|---|---|
| A twentieth, three runs | 21 to 23 | 56 to 61 | 51 to 54 |
| Full size, one run | 403 | 473 | 365 |

So the target of 5 s is missed: 365 core-seconds are at least 11 s on 32 cores. 76e6ec1 followed a back-out for only a week, under an
earlier model. The twentieth misleads, as the tenth did for `remedy`. Its census is not sampled and each branch learns its own automaton, so
more than half of its cost is the census.

### On a cluster

Those figures are from one process. On eight workers `backout` took 721 core-seconds, of which 141 went into learning: each worker
learned each branch's automaton. With [crews](sweeps.md#crews) that fell to 96 of 596. Letting a lesson look less far ahead halved
the learning, and lost it all again in events that the rules then had to play, so we did not commit that.

With the engine's later gains, `backout` took 551 core-seconds on that cluster, and 76e6ec1 took 565. The target is still missed by far.

## A second look at the searches

| Work | Why it was needless | Before | After |
|---|---|---|---|
| Registering a population with mends drew all its resolvers (5e0ea8c) | The report only says whether anybody is mended. The search now stops at the first. | The replicas spent 64 core-seconds in `remedy` | 47, in a run that lasted longer |
| The census drew each resolver's mends (3bddea4) | No mend changes who is counted. | 16 of the workers' 600 core-seconds | Only for those counted |
| Each variant and seed learned the automaton anew (c5f965b) | It depends only on the plan: see [sweeps](sweeps.md#one-automaton-for-a-plan). | 47 of the same 600 | Once for each worker |
| `sensitivity` waited for its seeds before it varied anything (f9a226f) | Nothing that it varies depends on them. | Three queues of four at a time | Two of eight |
| `remedy` tried four seeds and then six (957cb75) | Once a margin has been added for them, they seldom fail. | Three waves | One queue |

Each search still makes the same whole rehearsals, about 19 for `remedy` and 22 for `sensitivity`, and those are nine tenths of
its cost. Afterwards they took 643 and 600 core-seconds on a machine at a load of 90, which inflates processor time.

We did not stop rehearsals at the phase that matters. `sensitivity` reports the worst minute of any phase, and `remedy` learns a margin for
every phase from its first seeds, so neither has a rehearsal that needs only one.

## Sweeps

Moving a date moves the load after it, and a seed changes every draw, so a sweep's rehearsals could share records only through snapshots.
What they can share is each worker's fixed cost: see [sweeps](sweeps.md).

## Wrong guesses

- **That a tenth of the size would be a tenth of the cost.** It was a quarter, because so small a census is not sampled. Its search also
  took another path, so we had to trace the full size.
- **That a learned margin should be raised by half again,** as a lever's own next bar is. The mixture then asked 2,545 owners, and the
  first four seeds each had 330,000 users or more to spare. The margin is now handed on as it was measured.
- **That two rehearsals would show what fewer workers gain.** They took 93 core-seconds on eight workers and 80 on two, which we took for
  noise. The profile of `backout` on a cluster showed the cost plainly.
