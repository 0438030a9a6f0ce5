# Figures of earlier releases

The last sections are for the releases from [76e6ec1](#release-76e6ec1-against-010) to [2c2f673d](#release-2c2f673d). The other runs were made with model 1, whose engine has since been replaced. [The manual](../docs/internals/measurements.md) has the present figures.

On 32 cores, the example's 2 million resolvers go through two years in 1.8 to 2.5 s, against a target of 3 s.
Of 27 uneven cases, 18 always took less than their target of 10 s, and five had runs of over 20 s. [Each miss](#misses) has its cause below.

## Method

A wait runs from the command to its last sealed report, with a new seed each time. The cluster is running, but new:
five replicas, two coordinators and eight workers, on one machine. Memory is the sum of all the nodes' peaks.

The baseline is cdd7655, the first end-to-end rehearsal. The two binaries are timed alternately, as below, and every run is listed in order.
"Over 20 s" means that the wait was given up at that `-limit`. For `plain`, copy `bench/plain` into the baseline's checkout.

```sh
git worktree add ../first cdd7655 && go build -C ../first -o "$PWD/bin/first" ./cmd/rollcall
go run ./bench -binary bin/rollcall,bin/first -model1 -limit 60s halvard
```

The machine is a virtual one with 32 AMD EPYC cores (family 25) and 125 GiB, with Linux and Go 1.26. Each sitting had a new one, which ran nothing else.
The host is shared, and its speed drifts by a quarter or more. Figures are for commit b6dcd78 unless marked.
The only later change to the product is a one-line check in a cache (f055435), which left the digests and processor time of `halvard` and `giant-caches` as they were.

## One machine

| Case | Target | Measured | Baseline | Result |
|---|---|---|---|---|
| `halvard`, the example | 3 s | 2.37, 2.50, 2.02 s; 2.3 to 3.1 GiB | 28.9, 20.9, 23.6 s; 5.3 to 5.7 GiB | Met |
| `twenty-million` | 12 times the time and memory of 2 million | 18.1, 17.1, 17.1 s; 14.6 to 15.0 GiB. At worst 8.5 and 6.6 times | Over 30 s each. Beside f74d1f6, with more time: 298, 203, over 300 s; 66 to 83 GiB | Met |
| `crowd`: the example on 1,000 worker processes and ten coordinators | The same digests | 7.7, 7.3, 6.7 s; 36 to 37 GiB; the digests of embedded mode | Over 30 s each | Met |
| `amend`: moving `revoke` in a run | Only the changed phases are computed | 1.90, 2.17, 1.95 s, after a first rehearsal of 2.10, 2.41, 2.26 s | 23.1, 18.0, 20.1 s | **Partly met** |
| `amend`: a new run of the edited plan | The same | 1.84, 2.01, 1.87 s, after 2.06, 1.81, 2.08 s | 24.5, 17.4, 18.3 s | **Partly met** |
| `readers`: `explain`, 20 at once* | 200 ms at the 99th percentile | 70, 56, 70 ms; the slowest of 1,500 took 89 | 58, 73, 76 ms | Met |
| `readers`: `report`, 20 at once* | The same | 75, 77, 74 ms; the slowest took 84 | 67, 65, 73 ms | Met |
| `inventory`: importing 2 million rows* | 5 s | 2.4, 1.8, 2.1 s | 2.2, 1.7, 2.7 s | Met |
| `inventory`: exporting a phase as CSV* | 5 s | 0.9, 1.0, 1.0 s | 1.3, 1.2, 1.5 s | Met |
| As JSON Lines* | 5 s | 1.1, 1.1, 1.2 s | 1.5, 1.5, 1.8 s | Met |
| As Parquet* | 5 s | 1.2, 1.2, 1.3 s | 1.6, 1.5, 1.8 s | Met |
| `inventory`: reading and rehearsing it, no two resolvers alike* | 10 s | 2.7, 2.5, 2.6 s | 5.6, 5.2, 6.6 s | Met |

Rows marked * are for f74d1f6. In every run of `amend`, both commits reused the three unchanged phases and computed the other four.

### Small machines

Each row had its own virtual machine with two AMD EPYC cores (family 26).

| Case | Target | Measured | Baseline | Result |
|---|---|---|---|---|
| `two-cores`, embedded | 45 s, 2 GiB | 14.9, 12.4, 13.7 s; 1.3 GiB | 70.6, 72.7, 60.3 s; 1.0 to 1.2 GiB | Met |
| `plain -days 10` | 30 times the plain scheduler, per core | 51, 55, 62 times: 2.4, 2.5, 2.1 s against 120, 139, 131 s | 32, 38, 30 times | Met |
| `plain -days 2` | The same | 15, 17, 22 times: 2.8, 2.5, 2.0 s against 43 s | 13, 10, 9 times | **Missed** on this slice |

`plain` runs both schedulers on one core, with all 2 million resolvers and the same seed. Its slice, the plan's first days, has no step and no storm.

### A sweep

`sweep` tries ten dates for `switch`, each with many seeds. Its rate includes the time lost to the rehearsals that are submitted meanwhile.

| Case | Target | Measured | Baseline | Result |
|---|---|---|---|---|
| 1,000 rehearsals | 2,000 an hour | 3,605, 3,694, 3,671 an hour, with 30 cores busy and 8.8 to 8.9 GiB | Not run: it would take four hours | Met |
| Disk of all nodes after it | Bounded | 748 MiB each time | | Met |
| A rehearsal during it | Twice its usual wait | 1.2 to 1.6 s in nine runs, against 1.2 to 2.0 s alone | | Met |
| `-sweep 10` | 2,000 an hour | 2,039, 1,832, 2,161 an hour | 289, 251, 251 an hour | **Missed** once |
| A rehearsal during it | Twice its usual wait | 2.0, 2.3, 2.1 s, against 2.1, 2.2, 2.2 s alone | 23.5, 25.6, 38.7 s, against 21.0, 23.5, 20.1 s | Met |

The sweeps of 1,000 ran on another virtual machine, with 32 Intel Xeon cores (model 207), at 823ece5.
Workers store nothing for a sweep, and a coordinator 512 MiB at most. The journal keeps every run, about 32 KiB on each replica.

### Uneven cases

Each has 2 million resolvers and two years, and a target of 10 s. The files are in `bench/cases`.

| Case | What is uneven | Measured | Baseline | Result |
|---|---|---|---|---|
| `giant-caches` | Forwarders three deep, under a few caches | 2.1, 3.1, 2.8 s | Over 20 s each | Met |
| `stranded` | Most resolvers fail and retry for 440 days | 3.1, 3.1, 3.5 s | Over 20 s each | Met |
| `minute-ttl` | A TTL of a minute behind two layers of caches, and wrong clocks. The sites have ten times the capacity of `giant-caches` | 3.4, 3.5, 3.4 s | Over 20 s each | Met |
| `short-ttl` | A TTL of 20 minutes | 4.0, 3.8, 3.7 s | 12.8, 11.5, 10.8 s | Met |
| `many-steps` | Four rollovers in 64 steps | 4.4, 4.6, 4.1 s | 13.6, 13.0, 10.4 s | Met |
| `daily-restarts` | Half of the resolvers restart every day | 4.4, 4.7, 4.2 s | Over 20 s each | Met |
| `lossy-forwarders` | Most resolvers forward over links that lose packets | 4.5, 4.6, 4.3 s | Over 20 s each | Met |
| `starved-alone` | 10,000 resolvers can reach only a site that serves two queries a second | 4.8, 4.6, 4.6 s | Over 20, 18.2, 17.8 s | Met |
| `starved-spill` | Other sites take what such a site drops | 5.9, 5.6, 6.1 s | Over 20 s each | Met |
| `echoing-storm` | A million restart within 20 seconds, and their timers echo the storm | 9.99, 10.51, 9.69 s | Over 20 s each | **Missed** once |

`variations` changes one thing in the example at a time (`bench/workload/variations.go`), with the same target.
All were timed alone at e23f60a. The nine that met the target were timed again at f15b204, alternately with the baseline.

| Variation | The change | At e23f60a | At f15b204 | Baseline | Result |
|---|---|---|---|---|---|
| `lossy` | 612,000 resolvers lose 15% of their packets | 2.3, 2.3, 2.2 s | 2.0, 2.2, 2.0 s | Over 10 s each | Met |
| `north-out` | The largest site is out for 70 days | 2.6, 2.4, 2.4 s | 2.4, 2.6, 2.3 s | Over 10 s each | Met |
| `ttl-1h` | A TTL of an hour | 4.9, 3.3, 3.7 s | 3.3, 3.7, 3.4 s | Over 10 s each | Met |
| `all-sites-out` | Every site is out for three days | 6.0, 4.7, 5.1 s | 4.9, 5.4, 4.3 s | Over 10 s each | Met |
| `two-hour-containers` | Containers restart every two hours | 5.8, 5.8, 5.4 s | 5.9, 5.9, 5.8 s | Over 10 s each | Met |
| `fortnightly-zsk` | A new ZSK every 14 days | 6.1, 5.7, 5.7 s | 5.8, 5.8, 4.9 s | Over 10 s each | Met |
| `early-switch` | The switch comes before the hold-down ends | 8.8, 7.6, 7.0 s | 8.0, 7.4, 7.5 s | Over 10 s each | Met |
| `islands-udp-20` | The smallest site serves 20 queries a second | 7.6, 7.5, 8.8 s | 7.9, 6.9, 7.1 s | Over 10 s each | Met |
| `capacity-tenth` | Every site has a tenth of its capacity | 8.2, 7.6, 8.0 s | 8.0, 7.7, 8.0 s | Over 10 s each | Met |
| `short-signatures` | Signatures last three days, and are renewed daily | 13.1, 11.8, 10.2 s | – | – | **Missed** |
| `islands-tcp-5` | The smallest site accepts five connections a second | 13.3, 12.0, 11.8 s | – | – | **Missed** |
| `weekly-storm` | The storm comes every week | 14.0, 11.2, 12.0 s | – | – | **Missed** |
| `bad-clocks` | 950,000 clocks are up to 20 days off | Over 20, over 20, 13.0 s | – | – | **Missed** |
| `nightly-storm` | The storm comes every night | Over 20 s each | – | – | **Missed** |
| `monthly-storm` | Nearly everybody restarts within 30 seconds, every month | Over 20 s each | – | – | **Missed** |
| `ttl-5m` | A TTL of five minutes | Over 20 s each | – | – | **Missed** |
| `capacity-hundredth` | Every site has a hundredth of its capacity | Over 20 s each | – | – | **Missed** |

### Faults

`faults` uses 16 workers, and strikes at evenly spaced moments of the example's wait. Its three runs had `-strikes` 3, 4 and 5,
so each fault struck at 11 different moments from 10% to 90%; the very worst may lie between two of them. The baseline was struck once a run, at 50%.
Extra time counts from the same run's median without a fault.

| Fault | Target | Waits in seconds, run by run | Worst extra | Baseline | Result |
|---|---|---|---|---|---|
| None | | 2.0, 1.8, 1.8; 2.8, 2.0, 2.1; 2.1, 2.1, 2.0 | | 30.1, 24.3, 25.1 s | |
| A worker crashes | 3 s extra | 1.9, 1.9, 2.1; 2.1, 2.2, 3.2, 2.3; 2.1, 2.2, 2.2, 2.2, 2.3 | 1.1 s | 31.2, 24.1, 27.9 s | Met |
| A worker freezes | The same | 2.0, 2.6, 2.9; 2.1, 2.4, 2.9, 3.0; 2.1, 2.2, 2.6, 2.9, 3.1 | 1.1 s | 26.8, 26.4, 24.2 s | Met |
| The leading coordinator crashes | The same | 2.4, 2.9, 3.5; 2.4, 2.5, 3.0, (1.8); 2.4, 2.6, 3.0, 3.3, 2.5 | 1.6 s | 40.4, 38.8, 39.2 s | Met |
| It freezes | The same | 3.1, 3.7, 3.0; 2.9, 3.5, 4.1, 4.6; 2.9, 3.3, 3.7, 3.0, 3.2 | 2.5 s | 39.5, 41.1, 37.7 s | Met |
| The journal's leader crashes | The same | 2.1, 2.1, 2.2; 2.0, 2.0, 2.2, 2.0; 2.0, 2.0, 2.1, 2.2, 2.1 | 0.4 s | 27.7, 27.7, 25.0 s | Met |
| It freezes | The same | 2.1, 2.2, 2.3; 2.1, 2.2, 2.1, 2.6; 2.1, 2.1, 2.1, 2.1, 2.9 | 0.8 s | 27.7, 27.3, 24.4 s | Met |
| Two of the 16 workers are lost | 1.5 times the wait plus 3 s: 5.8 s or more | 2.3, 2.7, 3.4; 2.3, 2.4, 2.9, 2.8; 2.4, 2.3, 2.7, 3.0, 3.1 | 1.6 s | 25.8, 28.5, 23.3 s | Met |
| A worker runs at a tenth of its speed | The same | 2.9, 4.1, 3.2; 3.1, 4.0, 4.5, 2.7; 2.8, 4.1, 4.5, 3.5, 2.3 | 2.4 s | 27.4, 32.8, 25.5 s | Met |

The rehearsal in brackets ended before its strike. A lost coordinator costs the round that was under way, so a case with longer rounds than the example can pass the 3 s.

### The other commands

`commands` has no target. These are the ranges of three runs at e23f60a, in seconds, each for all of a run's phases.

| Command | `textbook` | The example | `many-steps` |
|---|---|---|---|
| `check`, `runs`, `status`, `journal`, `backup` | 0.03 at most | 0.04 at most | 0.09 at most |
| `rehearse` | 0.09 to 0.11 | 1.9 to 2.0 | 3.5 to 3.8 |
| `owners` | 0.03 | 0.5 to 0.7 | 2.2 to 2.4 |
| `diff` of two seeds | 0.04 to 0.05 | 0.8 | 5.4 to 5.8 |
| `verdicts --at-risk` | 0.03 | 0.5 to 0.6 | 5.5 to 5.8 |
| `backout`, which rehearses two branches for each safe point | 0.13 to 0.14 | 2.1 to 2.2 | 13.0 to 13.5 |

## Many machines

These are virtual machines with AMD EPYC processors (family 26 for the first four rows): one core and 4 GiB for each worker,
and four cores for each of ten coordinators (two for 4 workers). The command is `rollcall rehearse`, on [a cluster of separate machines](../docs/guides/cluster.md).
Every measured run had the digests of embedded mode. [The journal](coordinator-tier.md#against-the-first-commit) has the method, and the figures for fewer coordinators.

| Case | Target | Measured | Baseline | Result |
|---|---|---|---|---|
| The example on 200 workers | | 1.6, 1.6, 1.1 s | 25.4, 26.4, 33.7 s | |
| 20 million on 4 workers | | 72.7, 62.9, 72.1 s | Over 140 s each | |
| On 32 | 70% efficiency against 4, by the medians | 13.8, 13.1, 18.8 s: 65% | Over 140 s each | **Missed** |
| On 200 | The same | 4.0, 4.9, 3.7 s: 36% | Over 60 s each | **Missed** |
| On 1,000, at 4cc9bb1 | More workers are never slower | 5.5, 3.8, 3.7 s, against 6.0, 6.1, 6.4 s on 200 at that commit | Not run | Met at that commit |
| The example on 1,000, at 4cc9bb1 | 5 s, the same digests, no node saturated | 2.6, 2.1, 2.2, 2.1, 2.2 s. The busiest coordinator used 36 to 43% of its processors (86% in its busiest quarter-second) and 316 MB | Not run | Met at that commit |

The 1,000 machines were available only once, and 4cc9bb1 has a slower engine. The present one has run on 1,000 workers only as `crowd`, on one machine.

## Misses

| Miss | Cause | Designs built and measured |
|---|---|---|
| Moving `revoke` | The unchanged phases' reports and verdicts are reused, but each resolver is still drawn and replayed through them. The storm and most failures come after `revoke`, so the wait is nearly that of a whole rehearsal. | [Replay, and checkpoints](amending.md), which cost more than they saved |
| `echoing-storm`; the weekly, nightly and monthly storms; `ttl-5m`, where the storm's resolvers stay in step | Every wave moves every waiting resolver, in three or four rounds through the leader. | [One second a round, and windows of 64 s](overload-settlement.md#storms) |
| `islands-tcp-5` | A starved site is settled in time order on one worker, and here many resolvers ask it. | [Segments of time, and a diary](overload-settlement.md#starved-sites) |
| `capacity-hundredth` | Not profiled. Every site is then small, so the two causes above are the likely ones. | The same |
| `short-signatures`, `bad-clocks` | Quiet time is skipped only up to the next signature that could matter. For these resolvers each one does. | [Skipping by each program's TTL](timers.md), and [under a wrong clock](forwarders.md) |
| The sweep of ten | The cores are busy, so the rate follows the cost of one rehearsal, about 50 core-seconds on the EPYC machine. A tenth of so short a sweep goes to the rehearsal in the foreground. | [Four ways to share the workers](sweeps.md), all as fast |
| The plain scheduler, on two days | The engine takes 2 s or more on one core to draw, start and judge 2 million resolvers, however short the plan. So the ratio grows with the slice. | None for so short a plan |
| 20 million on 32 and 200 workers | The workers' processor time for one run rises from 245 s on 4 to 346 s on 32 and about 400 s on 200: the virtual machines slow each other, and each worker repeats the shared caches' histories. On 200, half the wait goes to about 14 rounds, each waiting for its slowest machine. | [Smaller results, and ceding shards](coordinator-tier.md#where-the-wait-went-on-200-workers), both kept |

## Known slow inputs

These are the set `slow-inputs`, and each can take minutes:

- a fleet that stays in step after a storm, such as the example's at a TTL of 30 minutes or less;
- overload that lasts for months and touches most resolvers, such as `stranded` or `minute-ttl` with a tenth of its capacities;
- steady retries that hover at a very small capacity, which can take hundreds of passes;
- lossy forwarders below a forwarding cache at a TTL under an hour, and caches below one that offers an expired copy.

## The fault simulation

At b6dcd78, seeds 1 to 10,000 show no violation, and all 19 deliberate bugs are caught. Every run had finished a median
of 0.58 simulated seconds after the last fault, and at worst 3.3.

| Faults | Count | Work | Count |
|---|---|---|---|
| Crashes | 69,531 | Commands | 1,525,332 |
| Old or empty disks | 43,191 | Reads | 1,463,323 |
| Total power losses | 13,910 | Steps | 410,252 |
| Processes cut off | 156,957 | Amendments | 263,257 |
| Late or repeated results | 210,171 | Branches | 45,973 |
| Seals from a deposed coordinator | 9,686 | Reports | 684,709 |
| Ranges ceded too late | 2,451 | Ranges ceded | 5,177 |

## Real resolvers

The five held-out runs agreed as follows.

| Seed | Disagreements | Missed failures |
|---|--:|--:|
| 2027 | 10 | 4 |
| 2028 | 4 | 1 |
| 2029 | 1 of 3,900 | 0 |
| 2030 | 2 of 1,700 | 1, caused by the lab's clock |

These are all the disagreements of the five runs that the repairs do not explain. Rerun one with `--seed` and
`--scenario`.

| Seed | Scenario | Model | Real program |
|---|---|---|---|
| 2031 | `bind-397` | Fails from the revocation on, behind a Knot and an Unbound that it takes to have no key set to hand on. | Validates. |
| 2031 | `bind-384` | Fails for the first 9 seconds of the phase in which the key set shrinks. | Validates. |
| 2030 | `knot-362` | Validates. | Fails one probe behind two caches. |
| 2029 | `knot-423` | Fails after the last revocation, because the Unbound above it, itself behind a stuck Knot, has no key set to hand on. | That Unbound fails, but its client validates. |
| 2027 | `bind-200` | As `knot-423`. | As `knot-423`. |
| 2027 | `powerdns-266` | Fails while a cache above it is off. | Also failed 19 days earlier, and did not when run again. |
| 2028 | `bind-832` | With no TCP and forwarding first, it fails for the first 9 seconds of the phase in which the key set shrinks. | Validates. |
| 2028 | `unbound-773` | Validates. | Fails one probe, at the moment when the top one of its two caches restarts. |
| 2028 | `bind-872` | Validates. | Failed one probe behind two caches, and none when run again. |

## Release 76e6ec1 against 0.1.0

On 32 cores of an AMD EPYC, in turn with release 0.1.0. Every run is listed, in seconds.

| Row | 76e6ec1 | 0.1.0 |
|---|---|---|
| `halvard` | 2.6, 3.0, 2.8; 1.5 GiB | 2.7, 2.2, 2.4; 2.5 GiB |
| `cold`: the same without a cluster | 3.0, 3.5, 3.0 | 2.3, 2.3, 2.4 |
| `cold-2-cores` | 18, 21, 19; 0.2 GiB | 14; 1.3 GiB |
| `twenty-million` | 22, 26, 23; 7.9 GiB | 20, 16, 17; 14.5 GiB |
| `recurring` | 11.4, 11.9, 10.6; 3.7 GiB | Given up at 20 |
| `recurring-tenfold` | 82; 12 GiB | |
| `move-revoke` | 2.6, 2.9, 2.4 | 1.8, 1.8, 1.8 |
| `diff`, `at-risk`, `backout`, on 64 steps | 2.5, 2.8, 27 | |
| `rollcall sensitivity` on `halvard` | 75 | |
| `faults`: the extra wait for the worst of six kinds | 1.1 | |

The 34 rows of `cases`, `variations` and `slow-inputs` ran once each. The median took 5.3 s, and 23 took under 10 s.
The slowest are `bad-clocks` (over 30 s), `early-switch` (over 25 s), `expired-copies` (28 s) and `capacity-hundredth` (22 s): **time follows how often resolvers fail and recover**.
Short TTLs with frequent bursts are slow too, as one core solves each second of them. Five `random` cases took 5, 8, 11, 15 and over 60 s.

## Between 76e6ec1 and d138f83

At e71a9d3, the medians of three runs in turn with 76e6ec1 were 1.86 s against 2.53 for `halvard`, 10.3 against 16.9 for `cold-2-cores`, 10.1 against 21.9 for `twenty-million`, 4.20 against 4.33 for `rehearse-inventory` and 2.65 against 3.79 for `giant-caches`. `nightly` took 2.04 s, and 76e6ec1 was given up at 20.
Two rows were slower, in one run each: `ttl-5m` was given up at 12 s against 4.89 s, and `minute-ttl-tenth` took 12.0 s against 7.91 s.

At 246a39b, once each, `recurring` took 6.77 s, `early-switch` 9.77, `capacity-hundredth` 11.9 and `bad-clocks` 19.3. At 2d3510b, `remedy` took 37.0 s, `sensitivity` 31.9 and `backout` 27.7.
The 50 workloads from `random-101` had a median of 7.1 s at 246a39b. Nineteen were given up at 12 s, against 27 in 76e6ec1, and two were slower. In the rest, the serial step had a median of 0.44 s and took 5.23 s at worst.

## Release d138f83

Its model is model 3. The method is that of [2c2f673d](#release-2c2f673d).

### Model 3 beside release 76e6ec1

This table is for commit a8cb44f, before the last corrections to the load check. Core-seconds are medians, and memory is the most of any run.

| Row | Model 3 | 76e6ec1 | Speed-up of the median | Core-seconds, now and before | GiB, now and before |
|---|---|---|--:|--:|--:|
| `halvard` | 1.41, 1.38, 1.25 | 2.80, 2.37, 2.19 | 1.7 | 25, 51 | 1.4, 1.4 |
| `cold-2-cores`: the same without a cluster, on two cores | 7.16, 7.14, 6.98 | 17.7, 16.6, 16.7 | 2.3 | 14, 33 | 0.2, 0.2 |
| `twenty-million` | 6.59, 6.60, 5.79 | 23.6, 19.9, 17.8 | 3.0 | 177, 521 | 5.2, 7.1 |
| `rehearse-inventory`: 2 million rows | 3.45, 3.52, 3.60 | 4.28, 4.61, 4.12 | 1.2 | 57, 79 | 2.9, 3.0 |
| `six-years`: 64 steps, with back-outs | 8.67, 8.43, 8.06 | 14.8, 13.8, 12.9 | 1.6 | 191, 332 | 3.2, 5.4 |
| `giant-caches`: a tree of forwarders | 1.46, 1.50, 1.61 | 3.51, 3.37, 2.82 | 2.2 | 37, 84 | 1.2, 1.1 |
| `recurring` | 4.65, 4.65, 4.59 | 10.5, 9.66, 8.75 | 2.1 | 108, 216 | 2.7, 3.6 |
| `early-switch` | 7.39, 7.23, 6.54 | 24.2, 22.1, 20.2 | 3.1 | 176, 483 | 8.3, 12.2 |
| `capacity-hundredth` | 8.11, 7.22, 7.39 | 21.5, 19.7, 19.1 | 2.7 | 187, 496 | 7.7, 10.8 |
| `bad-clocks` | 16.9, 16.5, 16.9 | 34.4, 32.0, 28.4 | 1.9 | 393, 610 | 9.3, 10.6 |
| `expired-copies` | 40.1, 38.2, 28.7 | 35.8, 31.0, 25.6 | **0.8** | 1,086, 897 | 4.8, 4.7 |
| `sensitivity`, on `halvard` with limits | 18.2, 17.1, 16.8 | Given up at 45 | Over 2.6 | 476 | 4.7 |
| `remedy`, on the same | 38.0, 38.6, 26.7 | Given up at 45 | Over 1.1 | 829 | 4.4 |
| `backout`, on 64 steps | 18.7, 17.1, 17.1 | 24.0, 24.0, 18.7 | 1.4 | 515, 704 | 3.4, 4.3 |
| `sweep` with `-seeds 1`: 50 dates | 34.1, 33.0, 31.7 | 88.4, 88.8, 77.0 | 2.7 | 1,024, 2,462 | 4.6, 4.6 |

Four of those rows ran again after the corrections, at 97c1154 on another machine.

| Row | Model 3 | 76e6ec1 | Speed-up of the median |
|---|---|---|--:|
| `halvard` | 1.18, 1.26, 1.24 | 2.09, 2.20, 2.09 | 1.7 |
| `cold-2-cores` | 8.77, 6.99, 5.95 | 16.5, 13.9, 13.8 | 2.0 |
| `recurring` | 4.02, 4.44, 4.11 | 8.98, 8.53, 8.42 | 2.1 |
| `sensitivity` | 15.4, 16.9, 15.4 | | |

For `twenty-million`, the leader read 24, 21 and 19 MB in all, against 111, 115 and 126 MB.

The rows below ran once each at d90161b, and the last five lines at 97c1154. The host was busy while 76e6ec1 ran the six from `minute-ttl` to `lossy-forwarders`, so those overstate the gain.

| Row | Model 3 | 76e6ec1 | Row | Model 3 | 76e6ec1 |
|---|--:|--:|---|--:|--:|
| `ttl-5m` | 3.65 | 6.34 | `starved-alone` | 1.47 | 2.18 |
| `minute-ttl-tenth` | 7.96 | 8.32 | `starved-spill` | 1.67 | 2.44 |
| `ttl-30m` | 2.99 | 13.6 | `echoing-storm` | 2.05 | 2.61 |
| `lossy-chain` | 9.50 | 10.4 | `all-rules` | 6.49 | 9.27 |
| `hovering-retries` | 1.80 | 2.41 | `ttl-1h` | 1.64 | 2.50 |
| `stranded-tenth` | 8.70 | 19.3 | `short-signatures` | 13.1 | 14.5 |
| `minute-ttl` | 4.24 | 4.36 | `fortnightly-zsk` | 5.03 | 5.73 |
| `stranded` | 3.09 | 7.01 | `capacity-tenth` | 2.56 | 5.78 |
| `short-ttl` | 6.69 | 13.1 | `islands-tcp-5` | 1.36 | 2.36 |
| `many-steps` | 6.60 | 13.4 | `islands-udp-20` | 1.59 | 2.36 |
| `daily-restarts` | 2.41 | 9.99 | `north-out` | 1.90 | 2.68 |
| `lossy-forwarders` | 6.35 | 10.4 | `all-sites-out` | 2.93 | 3.42 |
| `lossy` | 1.26 | 2.05 | `diff` | 2.03 | 2.28 |
| `two-hour-containers` | 1.63 | 9.33 | `owners` | 1.94 | 2.32 |
| `monthly-storm` | 2.87 | 4.63 | `at-risk` | **3.15** | 2.78 |
| `weekly-storm` | 1.69 | 2.57 | `import` | **3.13** | 2.35 |
| `nightly-storm` | 1.59 | 3.27 | `export-csv` | **1.42** | 1.06 |

`recurring-leader-lost` crashes the leading coordinator midway. In three runs at that commit, the wait was no longer than without the crash.
The other rows were not compared, among them the other exports, `recurring-tenfold`, the other faults and `during-sweep`.

### Model 3 beside release 0.1.0

This table is for commit 456d97b. `nightly` has a TTL of an hour and nightly restarts, and its variations have other TTLs.

| Row | Model 3 | 0.1.0 | Speed-up of the median | GiB, now and before |
|---|---|---|--:|--:|
| `halvard` | 1.53, 1.50, 1.48 | 2.84, 2.20, 2.25 | 1.5 | 1.4, 3.1 |
| `nightly` | 1.36, 1.31, 1.29 | 10.0, 6.40, 5.45 | 4.9 | 1.0, 5.1 |
| `nightly-5m` | 1.35, 1.21, 1.37 | Given up at 30 | Over 22 | 1.0, 33.1 |
| `nightly-15m` | 1.19, 1.19, 1.20 | 16.0, 15.4, 15.4 | 13 | 1.0, 14.0 |
| `nightly-30m` | 1.60, 1.49, 1.54 | 14.0, 12.7, 12.2 | 8.2 | 1.1, 14.6 |
| `nightly-2h` | 1.42, 1.31, 1.34 | 6.24, 6.43, 5.90 | 4.7 | 1.0, 5.1 |
| `cold-nightly`: without a cluster | 1.39, 1.38, 1.33 | | | 0.3 |

Without a cluster (`cold`), `halvard` took 1.92, 1.72 and 1.60 s at 4af0d6c. The first end-to-end rehearsal, cdd7655, took 19.7, 17.7 and 18.0 s, which is ten times as long.

### Random workloads

The engine was not tuned to the 50 workloads from `random-201`. They ran once each at 580d29a, with `-limit 20s`.

| | Model 3 | 76e6ec1 |
|---|--:|--:|
| The median wait | 6.4 s | Over 20 s |
| Finished within 10 s | 29 | 21 |
| Given up at 20 s | **18** | 26 |

For the 24 that both finished, the median speed-up was 2.0.
The serial step, which is the time between the two passes, had a median of 0.42 s. It was over 2 s in eleven workloads, and at worst 19.6 s. All eleven were given up, and for such a run the figure is rough: the limit may cut the step short, or the log may not show where it began.
In the 32 that finished, its median was 0.28 s and its worst 1.37 s. `random-226` had reached 36 GiB when it was given up, against 15 GiB in 76e6ec1.

| Seed | Model 3 | Its serial step | 76e6ec1 | Seed | Model 3 | Its serial step | 76e6ec1 |
|---|--:|--:|--:|---|--:|--:|--:|
| 201 | Over 20 | 0.12 | Over 20 | 226 | Over 20 | 0.44 | Over 20 |
| 202 | 15.4 | 0.22 | Over 20 | 227 | 2.32 | 0.28 | 5.02 |
| 203 | Over 20 | 1.48 | Over 20 | 228 | Over 20 | 19.64 | Over 20 |
| 204 | 2.18 | 0.24 | 7.97 | 229 | 1.52 | 0.08 | 2.79 |
| 205 | Over 20 | 10.17 | Over 20 | 230 | 2.52 | 0.24 | 2.53 |
| 206 | 1.98 | 0.16 | 5.52 | 231 | Over 20 | 8.92 | Over 20 |
| 207 | Over 20 | 4.34 | Over 20 | 232 | 6.51 | 0.52 | 12.2 |
| 208 | Over 20 | 1.85 | Over 20 | 233 | 11.6 | 0.86 | Over 20 |
| 209 | 6.75 | 0.80 | Over 20 | 234 | Over 20 | 2.99 | Over 20 |
| 210 | 2.22 | 0.39 | 3.07 | 235 | 2.25 | 0.12 | 4.51 |
| 211 | 4.58 | 0.28 | Over 20 | 236 | 2.12 | 0.27 | 2.96 |
| 212 | Over 20 | 16.38 | Over 20 | 237 | Over 20 | 0.30 | Over 20 |
| 213 | 4.90 | 1.37 | 8.02 | 238 | 1.93 | 0.06 | 3.80 |
| 214 | 2.23 | 0.24 | 4.97 | 239 | 1.94 | 0.11 | 7.98 |
| 215 | 3.56 | 0.37 | 6.39 | 240 | 7.99 | 0.35 | Over 20 |
| 216 | Over 20 | 12.93 | Over 20 | 241 | 4.61 | 0.91 | 12.9 |
| 217 | Over 20 | 17.15 | Over 20 | 242 | 3.04 | 0.71 | 3.57 |
| 218 | 1.75 | 0.06 | 4.03 | 243 | 6.22 | 0.81 | 6.06 |
| 219 | 8.87 | 1.00 | Over 20 | 244 | 3.67 | 0.08 | 5.16 |
| 220 | Over 20 | 2.99 | Over 20 | 245 | Over 20 | 0.33 | Over 20 |
| 221 | 1.93 | 0.16 | 4.06 | 246 | 1.53 | 0.07 | 3.23 |
| 222 | 3.05 | 0.93 | Over 20 | 247 | 1.45 | 0.07 | 2.99 |
| 223 | Over 20 | 0.46 | Over 20 | 248 | 5.10 | 0.37 | 12.4 |
| 224 | Over 20 | 4.57 | Over 20 | 249 | Over 20 | 4.59 | Over 20 |
| 225 | 2.56 | 0.22 | 5.87 | 250 | 13.6 | 0.55 | Over 20 |

### What got slower

**`expired-copies` takes 1.2 times as long as in 76e6ec1**, and was slower in each of the three turns. In one run each, `import` and `export-csv` took a third longer, `at-risk` an eighth, and `random-243` 3%.
Small populations cost more too: at a hundredth of its size, `halvard` took [1.8 times the processor time](lulls.md).
No other row above was slower, though the 18 random workloads that both builds were given up on cannot be compared.

## After d138f83

`remedy` on `halvard` took 82.2, 58.8 and 39.8 s at 4c11ebe, against 45.1, 28.7 and 27.4 s in d138f83. At e45eb322 it took 83.0, 47.3 and 85.7 s, against 35.6, 61.5 and 29.3 s.

At 670584b, before the last fixes of the start and of `needed`, in turn with d138f83.

| Row | Model 4 | d138f83 |
|---|---|---|
| `rehearse-inventory` | 3.83, 3.92, 3.73 | 4.20, 3.84, 3.97 |
| `six-years` | 8.60, 8.04, 7.96 | 11.1, 9.14, 9.32 |
| `giant-caches` | 1.66, 1.76, 1.70 | 1.83, 1.69, 1.51 |
| `early-switch` | 6.56, 6.26, 6.35 | 9.77, 7.26, 7.97 |
| `capacity-hundredth` | 7.30, 6.86, 7.09 | 9.04, 8.02, 8.53 |
| `bad-clocks` | 17.4, 16.3, 16.6 | 20.9, 17.7, 18.3 |
| `expired-copies` | 37.6, 35.7, 35.2 | 31.4, 34.5, 32.4 |
| `sensitivity` | 26.6, 26.4, 25.5 | 22.8, 18.8, 20.2 |
| `backout` | 19.2, 20.3, 19.7 | 20.8, 18.4, 19.3 |

## At 2ef3e40e

The machines had 32 AMD EPYC cores, and each run its own seed. Overload was estimated.

### Beside release d138f83

This table is for commit 200e14d0. The fixes cost `halvard` about a fifth more processor time, and `twenty-million` and `cold-2-cores` nearly half. `remedy` varies too much with the seed to tell here. In [earlier turns](#after-d138f83) it took up to three times as long, because a `go` under overload is played.

| Row | 2ef3e40e | d138f83 | Core-seconds, now and before (median) | GiB, now and before (most) |
|---|---|---|--:|--:|
| `halvard` | 2.07, 1.88, 2.14 | 1.89, 1.75, 1.46 | 40, 33 | 1.3, 1.4 |
| `cold-2-cores`: the same without a cluster, on two cores | 10.6, 10.4, 11.1 | 8.09, 7.37, 7.33 | 21, 14 | 0.2, 0.2 |
| `recurring` | 5.66, 5.31, 5.79 | 6.21, 5.69, 4.70 | 141, 130 | 2.2, 2.7 |
| `twenty-million` | 11.2, 10.3, 11.3 | 9.16, 7.81, 6.97 | 311, 213 | 5.2, 5.3 |
| `remedy`, on `halvard` with limits | 51.8, 41.4, 46.2 | 63.0, 34.9, 63.8 | 1,022, 1,272 | 4.1, 4.6 |

The journal has [earlier timings of the other rows](#after-d138f83).

### Random workloads

The engine was not tuned to the 50 workloads from `random-201`. They ran once each at 9ae64a8, with `-limit 20s`, in three turns of 16 or 17.

| | 2ef3e40e | d138f83 |
|---|--:|--:|
| The median wait | 5.4 s | 5.7 s |
| Finished within 10 s | 28 | 29 |
| Given up at 20 s | **18** | The same 18 |

The 32 that finished took a median of 1.05 times as long as before, and at worst 1.29 times.
Without a limit, all 18 ended, on a busy machine. Fifteen took 10 to 65 processor minutes at 052a747, and `random-245` 175 at 8aa6cfe. At 2cf2103, with a budget of 32 GiB, `random-226` took 100 and `random-228` 600. With 8 GiB, `random-226` computes on one thread, and was given up after 130.

## Release 2c2f673d

Each wait runs from `rehearse --seed 1` to its last report, on a new `up --workers 8` that has already started. The machine is virtual, with 32 AMD EPYC cores. Its host has other tenants, so a row can differ by a third from one hour to the next. Ranges are the best and worst of three runs, which took turns with those of release d9cac0c3. Core-seconds are of all processes, from their start. [cost-of-model-6](cost-of-model-6.md) has the commits.

| Workload | Seconds | In d9cac0c3 | Core-seconds (median) |
|---|--:|--:|--:|
| `storm`, with `users_failing: 5%, for: 6h, peak: 100%` | 1.6–1.9 | 1.7–2.1 | 34 |
| `halvard` | 4.8–5.6 | 5.2–7.3 | 95 |
| `with-limits`, the README's example | 7.2–9.0 | 6.2–7.3 | 140 |
| `echoing-storm` | 10.8–12.5 | 11.3–13.5 | 210 |
| `nightly-storm` | 14.2–15.9 | 14.8–15.8 | 281 |
| `starved-spill` | 14.1–16.7 | 15.0–16.4 | 237 |
| `halvard`, with `users_failing: 2%, after: 72h`, which is a `go` | 19.0–21.1 | 16.2–19.2 | 347 |
| `twenty-million`, on 32 workers | 37.1–42.5 | 33.9–44.5 | 1,002 |

These are of a real rollover with 300,000 rows, just before its revocation and without a cluster.

| Command, in this order | Seconds | In d9cac0c3 |
|---|--:|--:|
| An update of every row | 1.2–1.3 | 0.7 |
| An update of one row | 1.5–1.6 | 0.1–0.2 |
| `report` | 1.0–1.2 | Under 0.1 |

### With ample capacity

Here every `per_second` is 900 million, so nothing is overloaded.

| Workload | Seconds | In d9cac0c3 | Core-seconds (median) |
|---|--:|--:|--:|
| `nightly` | 0.7–0.9 | 0.7–0.8 | 16 |
| `nightly-5m` | 1.0–1.1 | 1.0–1.1 | 19 |
| `halvard` | 1.1–1.3 | 1.1–1.3 | 27 |
| `daily-restarts` | 1.3–1.5 | 1.2–1.5 | 25 |
| `ttl-5m` | 1.4–1.5 | 1.3–1.5 | 33 |
| `giant-caches` | 1.6–1.8 | 1.3–1.7 | 44 |
| `short-signatures` | 1.6–1.7 | 1.4–1.6 | 38 |
| `many-steps` | 4.6–4.7 | 3.8–4.6 | 119 |
| `twenty-million` | 7.1–7.8 | 6.1–7.6 | 206 |
| `bad-clocks` | 9.0–10.5 | 7.3–9.5 | 261 |
| `lossy-chain` | 9.1–10.5 | 7.6–10.0 | 263 |

## Release d9cac0c3

[runs-of-model-5](runs-of-model-5.md) has the single runs.

`recurring` took 68–78 s. For the README's example, `remedy` took 43–54 s, and the rehearsal 44 and 46 s on two cores without a cluster.

### More with ample capacity

The 50 workloads from `random-2101`, which no tuning had used, took a median of 1.7 s and at most 3.5, in one run each. For the 33 that both releases ran on a quiet host, the median is 1.5 s against 2.3.

On one thread and without a cluster, `halvard` costs 0.69 of what it does in 2ef3e40e, and a random workload about 0.74. The slowest workload is `expired-copies`, with 701 core-seconds in one run. Each worker has a fixed cost of about 65 ms, so over 300 workers compute for 2.4 times as long in all as eight. [hurry](hurry.md) has those runs, and what limits each.

A sweep of three dates and two seeds of `halvard` took 73 core-seconds, against 84 in 2ef3e40e, in one run each on three cores.

### Random workloads

The 50 workloads from `random-201` mostly have weeks or months of overload. With `users_failing: 2%, after: 72h`, each ran once on 32 cores, for 30 s or until a `no-go` was certain.

| After 30 s | Workloads |
|---|--:|
| Played to the end | 13 |
| A `no-go` whose play ended at its budget | 3 |
| Still playing, with a `no-go` certain | 15 |
| Still playing, and not decided | **19** |

With `--play-all` and ten minutes each, 23 ended, 22 did not, and five stopped for lack of memory. That is a lower bound: ten ran at once on those cores, with 12 GiB each.

### A long record

```sh
go run ./bench -runs 1 -limit 20m -days 60 long-record              # 2 million rows
go run ./bench -runs 1 -limit 20m -days 730 -scale 0.1 long-record  # 200,000 rows
```

This records a real rollover of a made-up inventory, without overload, and updates 2% of its rows each day. Three replicas, two coordinators and two workers share four cores of a busy machine. Each column is one run, in core-seconds of all processes.

| Work | 2 million rows, 60 days | 200,000 rows, 730 days |
|---|--:|--:|
| The first rehearsal | 42 | 5 |
| A day's update, at first and at last | 11, 13 | 2, 3 |
| An update of one row | 2 | Under 1 |
| Everybody's signals as an update, on two days | 64, 67 | 13, 9 |
| `observe` on those signals | 29, 31 | 5, 6 |
| A corrected date | 37 | 8 |
| A replica's journal, in MB | 88 | 110 |
| The peak of export, backup or restore, in MiB | 139 | 162 |
| The wait for a wiped replica, in seconds | 1.8 | 1.1 |

In release 2ef3e40e, a day's update of 2 million rows takes 62 to 69 core-seconds. Timed in turn with that release, the first rehearsal costs 0.7 as much.

### A record at the gate

```sh
go run ./bench -runs 1 -days 3 at-the-gate
```

The same inventory and nodes stand before the revocation. Each day saves a log of 200,000 sources and an update of 2%, and [the gate compares the logs again](../docs/concepts/gate.md#signals-that-lag). This is one run with `GOMAXPROCS=6` on a busy machine of 32 cores, in core-seconds of all processes.

| Work | First day | Later days |
|---|--:|--:|
| `observe --save` | 15 | 5 |
| The day's update | 37 | 18 |
| An update of one row | 3 | 3 |

### The console

`go run ./bench console` times the first request for each page of a run with 2 million resolvers, on 32 cores. These are the slowest pages, for a run with an early switch. In the inventory nearly every row then fails.

| Seconds | Groups | Groups with overload | An inventory |
|---|--:|--:|--:|
| Owners | 0.38–0.47 | 0.48–0.74 | 0.63–0.70 |
| Compare | 0.49–0.58 | 0.53–0.75 | 0.63–0.69 |
| Resolvers, at worst | 0.33 | 0.37 | 0.58 |
| Signals opens, and has filled in, at worst | 0.57, 1.26 | 0.59, 1.29 | 0.55, 1.13 |

### On many machines

**More than 128 workers speed up a play only for populations well over 2 million.** Each of its 80 to 400 exchanges waits for the slowest worker, the network and the leader. This release has run on at most 500 machines.

Each worker was a virtual machine with one AMD EPYC core. Five coordinators, or two for 128 workers, had eight cores each, and the command shared eight with three replicas. Traffic went through tunnels that use those cores, with a round trip of 2 ms or more. Some processors were half as fast as others.

Each pass ran `rehearse --seed 1` down the table on new processes. The faults hit 49 workers and the leader, about halfway. Every finished run has one machine's digests.

| Seconds, every run | 128 workers | 494 workers | Killed | Frozen |
|---|--:|--:|--:|--:|
| An inventory of 2 million rows, from its file | 4.6 | 6.3, 5.5, 5.3 | | |
| `halvard` | 4.1 | 4.1, 4.0, 5.0 | 5.7, 6.6 | 7.4 |
| `echoing-storm` | 7.9 | 9.1, 8.5, 9.4 | 10.0, 11.5 | 12.5 |
| `starved-spill` | 16.9 | 18.5, 17.8, 18.0 | 19.2, 22.2 | 20.4 |
| `twenty-million` | 13.3 | 9.8, 9.6, 9.4 | 12.0, 12.2 | 16.5 |
| `halvard`, ample capacity | 0.7 | 0.6, 0.6, 0.6 | | |
| `daily-restarts` | | 9.9 | | |
| `nightly-5m` | | Over 60 | | |

Frozen leaders stayed away, so that column ended on one coordinator. Reading and saving the inventory took 3.3 to 4.3 s. [thousand-machines](thousand-machines.md) has the build, and where the time goes.
