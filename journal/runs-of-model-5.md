# Runs on the way to model 5

These are the single timings and checks of model 5 while it was being made, each with its commit. [The manual](../docs/internals/measurements.md) has the present figures and the commands, and [past-figures](past-figures.md) those of earlier releases. "This release" and "now" mean the commit that is named.

## Timings

These figures are from virtual machines with 32 AMD EPYC cores that ran nothing else. Each is of `rehearse --seed 1` on a new `up --workers 8`. Every run is listed in order, in seconds.
The hosts had other tenants, so the same row can differ by a third or more from one turn to the next.

### The last timings

Commit e7a06abc took turns with 2ef3e40e, each on its own copy of the workloads. Those differ only in `max_reply` and `cookies`. The host was crowded during the first run of each. A name with `/a` has ample capacity.

| Workload | e7a06abc | 2ef3e40e | Core-seconds of each (median) |
|---|---|---|--:|
| `halvard/a` | 1.23, 1.27, 1.13 | 2.06, 1.73, 1.74 | 26 and 36 |
| `nightly/a` | 0.88, 0.70, 0.74 | 1.68, 1.73, 1.43 | 14 and 34 |
| `many-steps/a` | 4.65, 4.19, 4.03 | 7.94, 6.71, 5.75 | 104 and 152 |
| `giant-caches/a` | 1.69, 1.41, 1.43 | 3.47, 2.34, 2.07 | 37 and 60 |
| `twenty-million/a` | 8.08, 6.66, 6.86 | 14.68, 9.93, 8.56 | 191 and 278 |
| `nightly-5m/a` | 1.04, 1.09, 1.11 | 2.32, 1.39, 1.37 | 18 and 30 |
| `ttl-5m/a` | 1.50, 1.44, 1.36 | 2.55, 2.21, 1.74 | 30 and 48 |
| `daily-restarts/a` | 1.51, 1.30, 1.40 | 2.98, 2.09, 2.12 | 24 and 44 |
| `bad-clocks/a` | 9.89, 8.50, 8.34 | 23.37, 15.80, 14.39 | 233 and 306 |
| `short-signatures/a` | 1.67, 1.46, 1.45 | over 25, 22.89, 20.46 | 31 and 563 |
| `lossy-chain/a` | 10.54, 8.91, 8.54 | over 25, 22.32, 21.52 | 246 and 293 |
| `echoing-storm` | 12.68, 11.03, 11.22 | 2.88, 2.12, 1.99 | 209 and 47 |
| `starved-spill` | 16.74, 15.10, 14.40 | 1.95, 1.77, 1.54 | 236 and 35 |
| `nightly-storm` | 16.72, 14.71, 14.85 | 2.91, 2.68, 2.56 | 295 and 60 |
| `halvard` | 5.84, 5.09, 4.77 | 2.13, 2.18, 1.73 | 95 and 44 |
| `halvard`, with `users_failing: 2%, after: 72h`: a `go`, which 2ef3e40e leaves `undecided` | 19.16, 16.24, 15.76 | 2.35, 1.80, 1.78 | 305 and 38 |
| `with-limits`, the README's example | 6.63, 6.00, 5.98 | 2.50, 1.92, 1.69 | 113 and 38 |
| `storm`, with `users_failing: 5%, for: 6h, peak: 100%` | 1.71, 1.54, 1.60 | over 10, over 10, over 10 | 32 and 28 |
| `recurring` | 78.36, 69.81, 67.88 | 5.56, 5.75, 4.43 | 1,356 and 140 |

At fe1ea2ff, `twenty-million` on 32 workers took 40.6, 31.0 and 30.8 s, and `remedy` on the README's example 53.8, 46.0 and 43.4. In turn with those, 2ef3e40e took 13.9, 10.5 and 10.1, and 69.1, 62.3 and 60.7. `remedy` misses its 30 s. Its 21 passes without drops cost 310 core-seconds and spread well. But the one option that is played needs four lotteries in a row, which cost 230 and spread as badly as any play.

`random-2101` to `-2150` ran with ample capacity at 850590ae, in three turns with 2ef3e40e. The host was crowded in that release's first, so its median of 3.0 s and its worst of 11.3 flatter this one. A first try was thrown away: its script had left some TCP capacities as they were, so that overload was played.

The console's figures for an inventory are of that commit too, and those for groups are of 8045b26f.

At e3ed6ea8, 13 of `random-201` to `-250` were played to the end within 30 s: ten `go`, two `no-go` and one `undecided`. Three ended at their budget, 15 had a `no-go` certain or sealed, and 19 were not decided.

The first poll for a `no-go` now comes four seconds into the play, where it had counted from the census. That spares the README's example a needless round, and about 2 s. The price is that most certain `no-go`s are told later: 12 of them in 7.0 to 13.8 s, which had taken 6.0 to 9.5. The stricter rule for failing anyway may have a part in that.

`--play-all` was given ten minutes on each of `random-201` to `-250` at 6770f34d, without a cluster. Ten shared the 32 cores, with `GOMEMLIMIT=12GiB`, so one that did not end had 973 to 5,221 of the machine's 19,200 core-seconds. 23 ended: 13 as a `go`, eight as a `no-go` and two as `undecided`. Of the 22 that did not, 16 had a certain `no-go`. Five stopped for lack of memory. `random-220` and `-237` peaked near 18 GiB, far over their budget. That was before [rounds were rationed](bugs/round-outgrew-memory.md). With model 6, those two ran for half an hour on two threads each, with the same budget. They peaked at 12.8 and 5.1 GiB, and neither stopped for memory or ended.

### Beside release 2ef3e40e

Where no site is short, a rehearsal costs about 0.7 of what it did. Overload costs far more, because it is [played](../docs/concepts/overload.md#playing-every-query) where 2ef3e40e estimated it. No run below ended at its budget. In the first three rows, commit c79ef120 took turns with 2ef3e40e on one machine. The others are for d6e7030d, on another such machine.

| Workload | This release | 2ef3e40e | Core-seconds, now and before (median) |
|---|---|---|--:|
| `halvard`, with ample capacity | 1.41, 1.48, 1.26 | 2.07, 1.90, 1.87 | 29, 38 |
| `twenty-million`, with ample capacity | 8.30, 7.95, 6.77 | 12.7, 10.8, 9.60 | 222, 304 |
| `nightly` | 1.91, 1.82, 1.65 | 1.81, 1.79, 1.54 | 37, 36 |
| `storm`, with `users_failing: 5%, for: 6h, peak: 100%` | 1.77, 1.74, 1.77 | Each given up at 8 | 33 |
| `halvard` | 5.25, 5.49, 5.07 | 2.00, 1.92, 1.86 | 94, 41 |
| `with-limits`, the README's example | 9.49, 7.95, 7.71 | 2.07, 2.18, 1.90 | 161, 42 |
| `halvard`, with `users_failing: 2%, after: 72h` | 18.3, 18.0, 16.5, and a `go` | 2.07, 2.11, 1.86, but `undecided` | 360, 42 |
| `echoing-storm` | 11.5, 12.2, 11.0 | 2.42, 2.24, 2.08 | 225, 52 |
| `nightly-storm` | 16.4, 15.3, 15.0 | 2.73, 3.09, 2.54 | 312, 62 |
| `starved-spill` | 15.0, 15.4, 15.5 | 1.76, 1.73, 1.66 | 244, 34 |
| `recurring` | 83.6, 74.7, 80.9 | Not timed | 1,593 |

On two cores of a busy machine, the README's example took 139 s in one run of a slower build. On four cores, `remedy` on it took 170 s and 565 core-seconds, in one run. The journal has [timings of earlier releases](past-figures.md#at-2ef3e40e).

### With ample capacity

Each `per_second` is 900 million here. The figures are core-seconds of `rehearse --json`, without a cluster and with `GOMAXPROCS=1`. Both builds ran at once on the same core of a busy machine, so trust the shares. The present one had a new profile for the compiler. It was 4e7e4a8c for `halvard` and the random workloads, and 973bb3a4 for the other rows.

| Workload | 2ef3e40e | Now | Share |
|---|--:|--:|--:|
| `halvard`, three runs | 17.8, 19.0, 19.1 | 11.9, 13.6, 13.4 | 0.70 |
| A sweep of `halvard`: three dates and two seeds, on two cores | 117 | 78 | 0.66 |
| `nightly` | 17.9 | 8.4 | 0.47 |
| `nightly-5m` | 16.2 | 10.4 | 0.64 |
| `daily-restarts` | 19.2 | 12.2 | 0.64 |
| `giant-caches` | 31.5 | 20.8 | 0.66 |
| `ttl-5m` | 22.0 | 16.7 | 0.76 |
| `many-steps` | 80.9 | 70.9 | 0.88 |
| `random-1101` to `random-1132`, first used here: the median | 27.5 | 19.0 | 0.69 |
| The dearest of those in each build | 114 | 57.4 | |

The share of a single random workload was from 0.30 to 1.05. `short-signatures` took 42, `lossy-chain` 139 and `bad-clocks` 186. `expired-copies` would take about 1,200, judging by a sixtieth of its shards. The journal has [what each kind of resolver costs](dear-kinds.md), and [what limits the rest](slow-tail.md#roofline).

### Random workloads

The 50 workloads from `random-201` mostly have weeks or months of overload. With `users_failing: 2%, after: 72h`, each ran once at d6e7030d, for 30 s or until a `no-go` was certain.

| After 30 s | Workloads |
|---|--:|
| Played to the end in 2.1 to 22.9 s: nine `go`, two `no-go` and one `undecided` | 12 |
| A `no-go` whose play ended at its budget | 3 |
| Still playing, with a `no-go` sealed or certain | 14 |
| Still playing, and not decided | **21** |

Without those limits, the estimate of model 4 finished 32 of the 50 within 20 s.

### Updates

These are the processor seconds of the command and all nodes, until the reports are sealed. The made-up inventory of `bench/fleet` has 2 million rows, 63% of them behind 10,000 caches, and no site is short. The cluster has three replicas, two coordinators and two workers. They shared four cores of a busy AMD EPYC, and the builds ran alternately.

| Command | 2ef3e40e | f7787f02 |
|---|--:|--:|
| `rehearse --actual`, from the file | 52, 53, 55 | 33, 36, 38 |
| `amend --update`, 2% of the rows | 62, 69, 63 | 9.8, 8.8, 10.1 |

### A long record

```sh
go run ./bench -runs 1 -limit 20m -days 60 long-record              # 2 million rows
go run ./bench -runs 1 -limit 20m -days 730 -scale 0.1 long-record  # 200,000 rows
```

This records a real rollover on three replicas, two coordinators and two workers. Each day's update observes 2% of the rows, and waits for its reports. Halfway, the leading replica is killed and loses its disk. At the end the record is exported, verified, backed up and restored, and the restored journal must equal the live one.

The table gives processor seconds of all processes, on the same four cores. Each column is one run with its own seed.

| Work, at 1b95bc66 | 2 million rows, 60 days | 200,000 rows, 730 days |
|---|--:|--:|
| The first rehearsal | 42 | 5 |
| An update of 2%, in the first and the last days | 11, 13 | 2, 3 |
| An update of one row, and its wait | 2, 0.59 s | Under 1, 0.56 s |
| Everybody's signals as an update, on a first day and the next | 64, 67 | 13, 9 |
| `observe`, before each of those | 29, 31 | 5, 6 |
| A corrected date, after all that | 37 | 8 |
| The wait for `owners` on the last day, seconds | 0.78 | 0.62 |
| The wait for one owner's verdicts, likewise | 0.73 | 0.53 |
| `diff` of the first day and the last | 4 | 1 |
| The largest replica's journal, MB | 88 | 110 |
| Peak MiB of export and `--verify` | 75, 42 | 68, 92 |
| Peak MiB of backup and restore | 130, 139 | 144, 162 |
| The wait for a wiped replica, seconds | 1.8 | 1.1 |

Other work shared those cores for a part of each run, which lengthened the waits. Signals from everybody cost a whole rehearsal, and a row gets dearer with each change in what it is seen to trust. After 700 days of signals from 2 million rows, a further day took 93 and `observe` 52. The journal has [the rooflines](looks-as-turns.md#fewer-passes).

### The console

```sh
go run ./bench console   # the rows pages, pages-played and pages-inventory
```

This times the first request for each page of a run with 2 million resolvers, each in a console of its own. A second run has an early switch, after which nearly all of the inventory's rows fail. These waits are for d6e7030d, on 32 cores that all nodes shared with the console. The first run's pages are quicker.

| Seconds, in three runs | Groups, with ample capacity | With a played shortage | An inventory |
|---|---|---|---|
| Owners of the second run | 0.54, 0.51, 0.63 | 0.66, 0.70, 0.96 | 1.24, 1.25, 1.67 |
| Compare with the second run | 0.55, 0.53, 0.60 | 0.58, 0.57, 0.82 | 1.01, 1.01, 1.05 |
| Its resolvers, at worst | 0.39 | 0.45 | 0.83 |
| Signals opens, and has filled in, at worst | 0.58, 1.25 | 0.60, 1.20 | 0.55, 1.04 |

On four cores, any other page took at most 0.11 s.

## Checks

### Skipping against the plain scheduler

```sh
go test ./internal/sim/fastforward -run 'SkippingChangesNothing$' -timeout 0 -first-case 63000000 -cases 200000 -costly 211
```

One of these 200,000 cases differed, and [is mended](bugs/restart-brought-a-timer-forward.md). They ran on six commits from 3a9a9a3b to 3be25dfd, the last 58,000 with that fix. Only one case in 211 may have weeks of past, which take the plain scheduler ten times as long.

Three more runs of 200,000 followed, each in 40 pieces on one commit. One takes about 25 minutes on six cores.

| From | Commit | Result |
|---|---|---|
| 64000000 | 84b3972b | None differed. Some rules changed afterwards. |
| 64200000 | 197e474b | One differed, and [is mended](bugs/edge-after-a-clock-was-set-back.md). |
| 64400000 | a416a4c4 | None of 199,999 differed. In 64527743 the plain scheduler stops, so the rest of that piece ran apart. |

In that case, a scheduled Life event of one resolver sends two queries over UDP in the trial of its second, and one when it is played. It does so at 6770f34d too. We did not find out why, nor what a play makes of it.

None of 15,000 cases with short signatures differed either (`-run InAHurry -first-case 65000000 -cases 60000`), just before 9b0eec6a.

```sh
go test ./internal/sim/fastforward -run 'Observations|Window' -timeout 0 -first-case 61000000 -cases 8000
```

This does the same for 4,000 cases whose resolvers are observed again and again, and holds what `observe` forecasts to a watched resolver in 2,000. None differed.

### Properties of the verdicts

```sh
go test ./internal/sim/resolver -run Withholding -timeout 0 -property-from 3200000 -property-cases 3000
go test ./internal/sim/resolver -run Reordering -timeout 0 -first-order-case 9400000 -order-cases 26000
go test ./internal/population/facts -run AnyOrder -timeout 0 -order-from 8200000 -order-cases 10000
go test ./internal/sim/engine -run ARevisionGives -timeout 0 -revision-from 8100000 -revision-cases 1000
```

| Property | Test (`-run`) | Fresh cases | From | Cases that break it |
|---|---|--:|--:|--:|
| Where the plan starts changes no record | `MovingTheStart` | 40,000, of 24 resolvers | 9400000 | 0 |
| The order of `upstream` changes no record | `Reordering` | 21,226 with a list to reorder | 9400000 | 0 |
| Less evidence never gives a better verdict | `Withholding`, two tests | 3,000 each, of 12 | 3200000 | 1 |
| Any order, split or repeat of dated updates gives the same digests | `AnyOrder` | 10,000, of 3 to 14 rows in three orders | 8200000 | 0 |
| Revising the earlier records gives the same bytes as computing all | `ARevisionGives` | 1,000, of 8 updates or retractions | 8100000 | 0 |

The test of less evidence observes no pending key, and so leaves out some resolvers that may have one. The one case that breaks it slipped through: its cache had a key pending, so [the observation was false](bugs/later-look-hid-a-restarted-hold-down.md).

### Real resolvers

The model missed a failure in 1 of 2,040 scenarios, and agreed in 1,866. Half ran on Debian 12's programs and half on Debian 13's, from seeds first used at 24cb402f. On four cores, beside other tests, they took 80 minutes.

```sh
rollcall lab --programs ~/bookworm --seed 110801 --count 170
rollcall lab --programs ~/trixie --seed 110802 --count 170
```

| Profile | Scenarios | Behind a cache | Really fail | Agree in every phase | Of those, with a slow recovery | Lucky | Missed failures |
|---|--:|--:|--:|--:|--:|--:|--:|
| `unbound-1.17` | 170 | 68 | 90 | 158 | 4 | 12 | 0 |
| `unbound-1.22` | 170 | 65 | 103 | 159 | 5 | 11 | 0 |
| `bind-9.18` | 170 | 48 | 103 | 153 | 10 | 13 | 0 |
| `bind-9.20` | 170 | 55 | 108 | 155 | 7 | 15 | 0 |
| `knot-5.6` | 170 | 49 | 114 | 158 | 8 | 12 | 0 |
| `knot-5.7` | 170 | 54 | 106 | 159 | 1 | 11 | 0 |
| `powerdns-4.8` | 170 | 66 | 125 | 154 | 12 | 16 | 0 |
| `powerdns-5.2` | 170 | 57 | 132 | 151 | 7 | 19 | 0 |
| `dnsmasq-2.90` | 170 | 71 | 140 | 153 | 15 | 17 | 0 |
| `dnsmasq-2.91` | 170 | 66 | 128 | 157 | 12 | 12 | 0 |
| `resolved-252` | 170 | 61 | 119 | 158 | 2 | 12 | 0 |
| `resolved-257` | 170 | 66 | 132 | 151 | 8 | 15 | 1 |

The one [hangs on the hour of a cache's refresh](lab-rules.md#held-out-runs-of-model-5), which the model draws. It gives that failure on 20 of 40 seeds.

Another 8 scenarios neither agreed nor were lucky. They differ in when or how the resolver fails, in phases that the model leaves in doubt, or in that the model fails a resolver that validates.
Earlier runs, and each widening of the generator, [showed a few missed failures](lab-rules.md#held-out-runs-of-model-4), since repaired. So **expect about one in a thousand**.

### The overload rule

| Check (`-run`) | Fresh inputs | Result |
|---|---|---|
| `Equals`, with `-resolvers 70`, from case 900000, at 2f9821a1 | 5,100, of which 3,178 had drops | None differed. The journal has [the bugs that earlier ones found](bugs/play-missed-queries.md). |
| `Equals`, with `-resolvers 200001`, from case 800001, likewise | Five, of which four had drops. Three more were given up after 200 s. | None differed. |
| `Equals` from 510000 and 520000, and with `-resolvers 17000` from 530000, at d64d063e to cfef868a | 1,642, of which 1,034 had drops | No share or record differed. |
| `HoldDownsRun` from 1000 and 20000, at those commits | 3,200 rollovers with hold-downs of hours | No share or record differed. |
| `CutShort` from 500600 and 504000, with a random budget | 3,700, of which 1,440 plays ended early | The whole play contradicted no decision and no `validates`, and 8 of 971,359 `fails`. One input had [a wrong share](bugs/runner-was-final-too-soon.md), which is mended. |
| `TakesBack` from 10000, likewise | 2,000 in which [drops spare resolvers](failing-anyway.md) | It contradicted no decision and no `validates`, and 13 of 5,183,711 `fails`. |
