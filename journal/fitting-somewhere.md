# A run stops for memory only if it fits nowhere

**The problem.** Three parts of the cluster each had their own figure for a played resolver (1,000, 1,500 and 2,048 bytes), and none counted anything else. Three counts decided when a run was hopeless: three failures of a shard, three returns of a worker, and two tries. None of them looked at anybody's memory. So runs stopped beside an idle large worker, and stayed stopped when one came.

## The account

Heap profiles of 8,000 resolvers at 64 sites, on a worker of 160 MiB, showed where the memory was.

| | Live heap | Most of it |
|---|--:|---|
| 16 lotteries side by side | 409 MB | Bounds (239), lines (64) and sheets (52), which each part of a troupe has for each site |
| One at a time | 80 MB | Lines |

The first guess had been the conductor's blocks. They are the lesser cost: a troupe takes about 400 KB for each site and thread, however few its resolvers are. `engine.Footprint` has a term for the conductor, one for each troupe, and 1,000 bytes a resolver, all held against a third of a budget. For large populations that is the old 1,500 against a half.

| Option | Verdict |
|---|---|
| A job of the guard for each play | Not built. A leader, a whole run and a play's own rounds wait for each other within one process, so they would deadlock in the guard's line. |
| The leader admits plays by the account, in the cluster and on each worker | Taken. A troupe also has no more parts than its room holds. |
| Only react to a failure | Kept as the second line. Alone, it let a worker reach 382 MiB of 143. |

The account leaves out the shares, which cannot be known beforehand. They take about 250 bytes for each page of each overloaded lane. Sharing pages that hold one value freed nothing, since nearly all have a few. The manual now has a figure for them.

## When to stop

A halt records the budgets with which the run failed: the largest worker's, their sum if a play failed, or the leader's. Only workers that stayed through the failed try count. The same comparison decides whether to try again, whether to wait for a worker that has been away for under a minute, and whether to resume. A worker that restarts for ever therefore needs no count: once it has been tried, it adds nothing.

A claim resumes the run, so no new command or route is needed, and the epoch settles a race. A cancel clears the budgets. Halting for a small leader and having a larger peer resume was not taken, since the waiting command would see the halt. The leader tells its peers instead.

## What it cost, and what was checked

On 32 idle cores, `halvard` as a no-go and as a go on `up`, and two runs without a cluster, took 24.6 s together (23.8 to 25.3) against 24.6 (24.1 to 28.4), with the same digests.

Random plays of 3,000 to 40,000 resolvers and up to 60 sites ran on one to four workers of 1 to 16 threads. Each had 150 MB and its part of 0.65 KB a resolver. Workers and coordinators were killed up to six times in each, and each report was compared with that of d8da19e0 without a cluster. Inputs that took it over 12 s were left out.

| Plays | Calm reports | Stopped |
|--:|--:|---|
| 204 | 203 | One, which overloads 24 sites for 95 days. It led to [the scenes](bugs/a-play-kept-its-jobs-scenes.md) and to the figure for the shares, and finishes with 220 MiB. |
| 200 fresh ones, after that fix | 200 | None. 7 ended before their first fault. |

## Suspicions that were followed up

| Suspicion | Result |
|---|---|
| A distant crew's travel counts as work | [True](bugs/a-distant-crews-travel-counted-as-work.md). |
| A whole run does not take a lost play up again | True, and harmless: its leader then spreads it. |
| Four workers of 170 MiB are slower than one | `halvard` at 40,000 and 5% took 55 s on four and 54 s on one of as many threads, on a crowded host. That is 118 and 82 processor seconds, against 56 with ample memory. |
| The largest workloads pass a budget of 12 GiB | `twenty-million` took 11.2 GiB in one process. `recurring-tenfold` was not tried. |
| Losing a worker every 1.2 s stalls 2 million resolvers | Not with 12 workers on an idle host: 5.5 to 6.2 s, with the calm digests. |
| A slow conductor of over ten workers is not noticed | True by the code. Only its own troupe shows its speed, and a long wait between exchanges may just be a busy conductor's. |
| A census stops a coordinator of 128 MiB | Not with 300 resolvers, 64 sites and 2,100 days: 86 MiB. |
| Meshed caches are replayed needlessly | Not with 18, 28 or 40 tiers of two: 0.14 s each. |
| A later overload changes an earlier phase's pooled luck | Not by the code: `judgeFurther` replays no phase before the first drop. |
| An early seal skips a thin margin | Not by the code: early and late seals both come from `conclude`. |
| `World` knows more of the future | Those fields are [gone](foresight.md). |
| `harmBelow` ignores `--threads` | True by the code, as for other uses of `parallel.Each`. It was not measured. |
| `delete` leaves what an amendment superseded | [True](bugs/delete-left-superseded-blocks.md). |
